"""`replay` misses the repeated pulses of a SYN flood if the capture is rotated, and they fall in a file's first seconds.

The pulses have 500,000 SYNs a second for 4 s, every 2 minutes. Files are rotated each minute. --control writes one file.
"""

import functools

from captures import generate_pulses, replay_captures
from flow_inputs import IS_CONTROL, run_check

PULSE_OFFSETS = [60, 180, 300, 420]


def check_pulses(directory):
    generate_datagrams = functools.partial(generate_pulses, pulse_offsets=PULSE_OFFSETS, pulse_seconds=4)
    results = replay_captures(directory, generate_datagrams, 86_400 if IS_CONTROL else 60)
    host_counts = [len(results[offset]) for offset in PULSE_OFFSETS]
    return min(host_counts) < 10, f"of 10 attackers, the pulses list {host_counts}"


run_check(check_pulses)
