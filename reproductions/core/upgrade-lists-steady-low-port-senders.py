"""Upgrades from SODALIS_OLD_BINARY (0.2.0) under steady UDP from port 514. --control uses port 40000."""

import os
import signal
import struct
import time

import cluster as harness
from cluster import SMALL_LAYOUT, SetupError, run_scenario, sleep_until, start_thread

EPOCH_SECONDS, SAMPLING_INTERVAL, PACKETS_PER_SECOND = 2, 1000, 20_000
SERVER = 172 << 24 | 16 << 16 | 5 << 8 | 1
SENDERS = [45 << 24 | (100 + 9 * index) << 16 | 7 << 8 | 9 for index in range(10)]
NEW_BINARY, harness.BINARY = harness.BINARY, os.environ["SODALIS_OLD_BINARY"]


def send_traffic(cluster, source_port):
    packets = PACKETS_PER_SECOND * EPOCH_SECONDS // SAMPLING_INTERVAL
    fields = (SERVER, 0, 1, 2, packets, packets * 300, 99_000, 100_000, source_port, 514, 0, 17, 0, 0, 0, 0, 0)
    body = b"".join(struct.pack("!IIIHHIIIIHHxBBBHHBBxx", source, *fields) for source in SENDERS)
    while cluster.is_running:
        sleep_until((cluster.get_epoch() + 1) * EPOCH_SECONDS + 0.5)
        header = struct.pack("!HHIIIIBBH", 5, len(SENDERS), 100_000, int(time.time()), 0, 0, 0, 0, 0x4000 | SAMPLING_INTERVAL)
        for gateway in cluster.gateways[:3]:
            gateway.flow_socket.sendto(header + body, ("127.0.0.1", gateway.port + 2))


def run_test(cluster, is_control):
    cluster.start_all()
    start_thread(send_traffic, cluster, 40000 if is_control else 514)
    cluster.wait_for_published()
    time.sleep(26)
    if cluster.get_result(cluster.get_epoch() - 2)["sources"]:
        raise SetupError("sources are listed before the upgrade")
    for process in cluster.gateways + cluster.nodes:
        process.stop_process(signal.SIGTERM)
    harness.BINARY = NEW_BINARY
    cluster.start_all()
    cluster.wait_for_published()
    time.sleep(24)
    results = [cluster.get_result(cluster.get_epoch() - age) for age in range(6, 1, -1)]
    counts = [len(result["sources"]) for result in results]
    return any(counts), f"after the upgrade, results list {counts} of 10 steady senders"


run_scenario(run_test, member_count=5, epoch_seconds=EPOCH_SECONDS, settings=SMALL_LAYOUT)
