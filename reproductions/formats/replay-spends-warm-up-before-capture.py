"""`replay` publishes steady tunnels as a flood if the router's inactive timeout is 30 s or more.

A capture starts with records of flows that ended up to one inactive timeout earlier. `replay` dates them by their end
times, so they spend the warm-up before the first record of a long flow. The traffic is constant and has no attack.
--control uses an inactive timeout of 5 s. --live sends the same datagrams to `cluster up`, which lists nothing.
INACTIVE_TIMEOUT and ACTIVE_TIMEOUT (seconds, by default 60) come from the environment.
"""

import os
import sys

from captures import replay_captures, send_to_live_cluster
from flow_inputs import (
    DELTA_FIELDS,
    IS_CONTROL,
    TIME_FIELDS,
    IpfixExporter,
    SetupError,
    encode_template,
    run_check,
)

INACTIVE_TIMEOUT = 5 if IS_CONTROL else int(os.environ.get("INACTIVE_TIMEOUT", "60"))
ACTIVE_TIMEOUT = int(os.environ.get("ACTIVE_TIMEOUT", "60"))
CAPTURE_SECONDS = int(os.environ.get("CAPTURE_SECONDS", "130"))
FIELDS = DELTA_FIELDS + TIME_FIELDS + [(34, 4)]
TUNNEL_COUNT, TUNNEL_PACKETS_PER_SECOND, SAMPLING_INTERVAL = 30, 20_000, 1000


def generate_datagrams(address_space, start_seconds):
    """Yields (export time, payload): one idle HTTPS flow a second, and each GRE tunnel once per ACTIVE_TIMEOUT."""
    exporter, network = IpfixExporter(), address_space.rsplit(".", 1)[0]
    yield start_seconds, exporter.encode_message(start_seconds, [encode_template(256, FIELDS)])
    for offset in range(CAPTURE_SECONDS):
        seconds = start_seconds + offset
        idle_millis = (seconds - INACTIVE_TIMEOUT) * 1000
        rows = [("46.0.0.1", f"{network}.20", 6, 443, 30000 + offset, 0x18, 1, 1400, idle_millis, idle_millis, SAMPLING_INTERVAL)]
        packet_count = TUNNEL_PACKETS_PER_SECOND * ACTIVE_TIMEOUT // SAMPLING_INTERVAL
        rows += [(f"45.{10 + index}.1.1", f"{network}.10", 47, 0, 0, 0, packet_count, packet_count * 900,
                  (seconds - ACTIVE_TIMEOUT) * 1000, seconds * 1000, SAMPLING_INTERVAL)
                 for index in range(TUNNEL_COUNT) if index * ACTIVE_TIMEOUT // TUNNEL_COUNT == offset % ACTIVE_TIMEOUT]
        for payload in exporter.encode_rows(seconds, 256, FIELDS, rows):
            yield seconds + 0.5, payload


def check_tunnels(directory):
    results = (send_to_live_cluster if "--live" in sys.argv else replay_captures)(directory, generate_datagrams)
    if len(results) < CAPTURE_SECONDS // 10 - 2:
        raise SetupError(f"only {len(results)} epochs are published")
    hosts, listing_count = set().union(*results.values()), sum(map(bool, results.values()))
    return bool(hosts), f"{len(hosts)} of {TUNNEL_COUNT} steady tunnels are listed, in {listing_count} of {len(results)} published epochs"


run_check(check_tunnels)
