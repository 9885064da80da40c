"""Spoofed SYNs, probes and ACKs of both address families take more memory than `memory_limit_mib`.

The limit and the record rates are a sixteenth of the default and of 5M records/s.
"""

import random
import resource

from recording import (
    ACK,
    IS_CONTROL,
    SYN,
    Record,
    evaluate_records,
    get_unused_address,
    get_unused_ipv6_address,
    get_used_address,
    run_check,
)

MEMORY_LIMIT_MIB, EPOCH_COUNT, FLOOD_EPOCH_COUNT = 64, 24, 2
SYN_COUNT, ACK_COUNT = 60_000, 1_400_000
USED_IPV6_ADDRESS = 0x2A0F_0000 << 96


def generate_records():
    rng = random.Random(1)
    families = [(lambda: rng.getrandbits(32), get_used_address(0), get_unused_address(0)),
                (lambda: (1 << 61 | rng.getrandbits(61)) << 64, USED_IPV6_ADDRESS, get_unused_ipv6_address(0))]
    for epoch_index in range(EPOCH_COUNT):
        for draw_source, used_address, unused_address in families[:1] if IS_CONTROL else families:
            for _ in range(0 if IS_CONTROL else SYN_COUNT):
                yield Record(epoch_index, draw_source(), used_address + rng.getrandbits(8), destination_port=443, tcp_flags=SYN)
                yield Record(epoch_index, draw_source(), unused_address + rng.getrandbits(8))
            for _ in range(ACK_COUNT if epoch_index >= EPOCH_COUNT - FLOOD_EPOCH_COUNT else 0):
                yield Record(epoch_index, draw_source(), used_address + 1, destination_port=443, tcp_flags=ACK, sampling_interval=1000)


def measure_peak_mib(records):
    evaluate_records(records, EPOCH_COUNT, f"[detection]\nmemory_limit_mib = {MEMORY_LIMIT_MIB}\n")
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10


def check_memory():
    idle_mib = measure_peak_mib([])
    growth_mib = measure_peak_mib(generate_records()) - idle_mib
    return growth_mib > MEMORY_LIMIT_MIB, f"the peak is {growth_mib} MiB above that without records, with memory_limit_mib = {MEMORY_LIMIT_MIB}"


if __name__ == "__main__":
    run_check(check_memory)
