"""The sources of a flood that pauses repeatedly become usual, and are never listed again."""

import sys

from recording import (
    IS_CONTROL,
    SYN,
    TCP,
    Record,
    format_host,
    get_used_address,
    list_hosts,
    parse_address,
    replay_records,
    run_check,
)

BOTS = [parse_address("45.10.0.7") + (index << 16) for index in range(10)]
FIRST_EPOCH, LAST_ROUND_EPOCH, EPOCH_COUNT = 30, 210, 222
IS_PULSED = "--pulses" in sys.argv
PACKETS_PER_SECOND = 200_000 if IS_PULSED else 100_000
PUBLISHED_EPOCHS = range(EPOCH_COUNT - 6, EPOCH_COUNT)


def is_flood_epoch(epoch_index):
    if epoch_index >= LAST_ROUND_EPOCH:
        return True
    return not IS_CONTROL and epoch_index >= FIRST_EPOCH and (epoch_index - FIRST_EPOCH) % 12 < (1 if IS_PULSED else 6)


def generate_records(member_index):
    sample_count = PACKETS_PER_SECOND * 10 // 1000 // len(BOTS)
    for epoch_index in filter(is_flood_epoch, range(EPOCH_COUNT)):
        for bot in BOTS:
            yield Record(epoch_index, bot, get_used_address(member_index, 300), TCP, 40000, 443, SYN, sample_count, 60, 1000)


def check_results():
    results = replay_records(generate_records, EPOCH_COUNT, published_epochs=PUBLISHED_EPOCHS)[PUBLISHED_EPOCHS.start:]
    counts = [len(list_hosts(result) & set(map(format_host, BOTS))) for result in results]
    return min(counts) < len(BOTS), f"the second minute of a SYN flood of {PACKETS_PER_SECOND} packets/s lists {counts} of 10 sources"


if __name__ == "__main__":
    run_check(check_results)
