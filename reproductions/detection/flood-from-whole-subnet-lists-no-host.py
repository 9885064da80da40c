"""A flood from the 30 real hosts of a /27, at equal rates, lists none of them, so the default blocklist has no entry.

With --control, 28 hosts send it.
"""

import random
import sys

sys.dont_write_bytecode = True
from recording import (
    IS_CONTROL,
    SYN,
    TCP,
    Record,
    get_used_address,
    list_hosts,
    parse_address,
    replay_records,
    run_check,
)

SOURCES = [parse_address("45.1.1.1") + index for index in range(28 if IS_CONTROL else 30)]
FLOOD_EPOCHS = range(20, 23)


def generate_records(member_index):
    """Yields the samples of 400,000 SYNs a second, at 1 in 1,000."""
    generator = random.Random(member_index)
    for epoch_index in FLOOD_EPOCHS:
        for _ in range(4000):
            source, source_port = generator.choice(SOURCES), generator.randrange(32768, 61000)
            yield Record(epoch_index, source, get_used_address(member_index, 10), TCP, source_port, 80, SYN, 1, 60, 1000)


def check_listing():
    results = replay_records(generate_records, FLOOD_EPOCHS.stop, published_epochs=FLOOD_EPOCHS)
    host_counts = [len(list_hosts(results[index])) for index in FLOOD_EPOCHS]
    prefixes = [source["prefix"] for source in results[-1]["sources"]]
    return not any(host_counts), f"listed hosts of {len(SOURCES)} in each epoch: {host_counts}; prefixes: {prefixes}"


run_check(check_listing)
