"""The sources that carpet-bomb a whole /16 at 20 times the threshold are no longer listed after about 100 s, if half of it is unused.

Their packets to the unused /24s are learned as their usual rate. With --control, they send only those to the used /24s.
"""

import sys

sys.dont_write_bytecode = True
from recording import (
    ACK,
    IS_CONTROL,
    TCP,
    Record,
    format_host,
    get_used_address,
    list_hosts,
    parse_address,
    replay_records,
    run_check,
)

SOURCES = [parse_address(f"45.{10 + index}.1.1") for index in range(10)]
START_EPOCH = 30
CHECKED_EPOCHS = [START_EPOCH + offset for offset in (1, 12, 18, 24, 30)]


def generate_records(member_index):
    """Each source sends each /24 800 bare ACKs a second, sampled 1 in 1,000."""
    for epoch_index in range(START_EPOCH, CHECKED_EPOCHS[-1] + 1):
        for source in SOURCES:
            for index in range(128 if IS_CONTROL else 256):
                yield Record(
                    epoch_index,
                    source,
                    get_used_address(member_index, 256 * index + 10),
                    TCP,
                    40000 + epoch_index,
                    80,
                    ACK,
                    8,
                    60,
                    1000,
                )


def check_listing():
    results = replay_records(
        generate_records, CHECKED_EPOCHS[-1] + 1, published_epochs=CHECKED_EPOCHS
    )
    counts = {
        10 * (index - START_EPOCH): len(list_hosts(results[index]) & set(map(format_host, SOURCES)))
        for index in CHECKED_EPOCHS
    }
    if counts[10] != len(SOURCES):
        raise RuntimeError(f"the flood's start is not listed: {counts}")
    is_truncated = any(result["truncated"] for result in results)
    return (
        min(counts.values()) < len(SOURCES),
        f"listed sources of 10, by seconds since the flood's start: {counts}; truncated={is_truncated}",
    )


run_check(check_listing)
