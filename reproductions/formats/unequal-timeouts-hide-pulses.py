"""A live cluster misses the repeated pulses of a SYN flood if the exporter's idle timeouts differ by protocol.

The exporter sends in every second, and never flushes. It expires idle TCP connections after 45 s, and other flows after
15 s. The pulses have 200,000 SYNs a second for 10 s, every 2 minutes. --control uses 15 s for both.
"""

import functools

from captures import generate_pulses, send_to_live_cluster
from flow_inputs import IS_CONTROL, run_check

PULSE_OFFSETS = [40, 160]


def check_pulses(directory):
    generate_datagrams = functools.partial(generate_pulses, pulse_offsets=PULSE_OFFSETS, pulse_seconds=10,
                                           tcp_timeout=15 if IS_CONTROL else 45, other_timeout=15)
    results = send_to_live_cluster(directory, generate_datagrams)
    host_counts = [len(results[offset] | results[offset + 10]) for offset in PULSE_OFFSETS]
    return min(host_counts) < 10, f"of 10 attackers, the pulses list {host_counts}"


run_check(check_pulses)
