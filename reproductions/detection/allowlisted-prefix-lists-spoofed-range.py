"""An allowlisted /24 in a randomly spoofed /20 gets the other 15 /24s listed."""

import random

from recording import (
    IS_CONTROL,
    Record,
    get_unused_address,
    parse_address,
    replay_records,
    run_check,
)

FIRST_ADDRESS, EPOCH_COUNT, RECORDS_PER_EPOCH = parse_address("45.16.0.0"), 30, 5000


def generate_records(member_index):
    rng = random.Random(member_index)
    for epoch_index in range(EPOCH_COUNT):
        for _ in range(RECORDS_PER_EPOCH):
            yield Record(epoch_index, FIRST_ADDRESS + rng.randrange(4096), get_unused_address(member_index, rng.randrange(256)),
                         sampling_interval=1000)


def check_results():
    settings = "" if IS_CONTROL else 'allowlist = ["45.16.9.0/24"]'
    results = replay_records(generate_records, EPOCH_COUNT, detection_settings=settings,
                             published_epochs=range(EPOCH_COUNT - 4, EPOCH_COUNT))
    counts = [len(result["sources"]) for result in results[-4:]]
    return max(counts) > 0, f"the last epochs list {counts} spoofed /24s"


if __name__ == "__main__":
    run_check(check_results)
