"""Constant carpet bombing of a /17 at 3 times the threshold is no longer listed after about 7 minutes, and its sources then pass as ordinary.

The rise of each /24's baseline is limited, but that of their sum, the baseline of the /16, is not.
With --control, the same sources send the same rate to one /24.
"""

import sys

sys.dont_write_bytecode = True
from recording import (
    IS_CONTROL,
    UDP,
    Record,
    format_host,
    get_used_address,
    list_hosts,
    parse_address,
    replay_records,
    run_check,
)

SOURCES = [parse_address(f"45.{10 + index}.1.1") for index in range(10)]
START_EPOCH, CARPET_END_EPOCH, SECOND_FLOOD_EPOCH = 30, 120, 130
CHECKED_EPOCHS = [START_EPOCH + 1, START_EPOCH + 60, CARPET_END_EPOCH - 1, SECOND_FLOOD_EPOCH]


def generate_records(member_index):
    """Each source sends NTP answers at 30,720 packets a second, sampled 1 in 100. The second flood has one target."""
    for epoch_index in [*range(START_EPOCH, CARPET_END_EPOCH), SECOND_FLOOD_EPOCH]:
        is_spread = not IS_CONTROL and epoch_index < CARPET_END_EPOCH
        for source in SOURCES:
            for index in range(128):
                destination = get_used_address(member_index, 256 * index * is_spread + 10)
                yield Record(
                    epoch_index, source, destination, UDP, 123, 40000 + index, 0, 24, 468, 100
                )


def check_listing():
    results = replay_records(
        generate_records, SECOND_FLOOD_EPOCH + 1, published_epochs=CHECKED_EPOCHS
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
