"""Restarts three gateways once, long after their warm-up. --control omits the restarts.

All durations are a fifth of the defaults: epochs of 2 s, an active timeout of 12 s, and
baselines over 60 s. --collector restarts no gateway, and stops a separate collector for 12 s.
"""

import random
import signal
import struct
import sys
import time

from cluster import SMALL_LAYOUT, SetupError, run_scenario, sleep_until, start_thread

EPOCH_SECONDS, ACTIVE_TIMEOUT_EPOCHS, BASELINE_SECONDS = 2, 6, 60
SAMPLING_INTERVAL, CLIENT_COUNT, PACKETS_PER_CLIENT_RECORD = 1000, 9000, 4
SERVER = 172 << 24 | 16 << 16 | 5 << 8
NEW_CLIENTS = [45 << 24 | (200 + 9 * index) << 16 | 7 << 8 | 9 for index in range(4)]
USES_COLLECTOR = "--collector" in sys.argv


def encode_datagrams(flows):
    """Encodes (source, sampled packets, duration in ms) as NetFlow v5 records to UDP port 443."""
    records = [
        struct.pack(
            "!IIIHHIIIIHHxBBBHHBBxx",
            *(source, SERVER + 1 + source % 8, 0, 1, 2, packets, packets * 300),
            *(100_000 - duration_ms, 100_000, 32768 + source % 28000, 443, 0, 17, 0, 0, 0, 0, 0),
        )
        for source, packets, duration_ms in flows
    ]
    chunks = (records[index : index + 30] for index in range(0, len(records), 30))
    header_fields = (100_000, int(time.time()), 0, 0, 0, 0, 0x4000 | SAMPLING_INTERVAL)
    return [struct.pack("!HHIIIIBBH", 5, len(c), *header_fields) + b"".join(c) for c in chunks]


def send_traffic(cluster, inputs, new_clients):
    """Sends each input 3M packets/s from light QUIC clients, and 10,000 from each new client."""
    generator = random.Random(1)
    clients = [45 << 24 | generator.getrandbits(23) for _ in range(CLIENT_COUNT)]
    duration_ms = ACTIVE_TIMEOUT_EPOCHS * EPOCH_SECONDS * 1000
    while cluster.is_running:
        epoch = cluster.get_epoch() + 1
        exported = clients[epoch % ACTIVE_TIMEOUT_EPOCHS :: ACTIVE_TIMEOUT_EPOCHS]
        flows = [(source, PACKETS_PER_CLIENT_RECORD, duration_ms) for source in exported]
        flows += [(source, 10 * EPOCH_SECONDS, 1000 * EPOCH_SECONDS) for source in new_clients]
        datagrams = encode_datagrams(flows)
        sleep_until(epoch * EPOCH_SECONDS + 0.5)
        for process in inputs:
            for datagram in datagrams:
                process.flow_socket.sendto(datagram, ("127.0.0.1", process.port + 2))


def run_test(cluster, is_control):
    inputs, new_clients = (cluster.collectors if USES_COLLECTOR else cluster.gateways)[:3], []
    cluster.start_all()
    start_thread(send_traffic, cluster, inputs, new_clients)
    cluster.wait_for_published()
    time.sleep(BASELINE_SECONDS + (ACTIVE_TIMEOUT_EPOCHS + 2) * EPOCH_SECONDS)
    first_epoch = cluster.get_epoch()
    for process in [] if is_control else inputs:
        sleep_until(cluster.get_close(cluster.get_epoch()) + 1)
        process.stop_process(signal.SIGTERM)
        time.sleep(12 if USES_COLLECTOR else 0)
        process.start_process()
    time.sleep(24)
    new_clients += NEW_CLIENTS
    time.sleep(16)
    results = [cluster.get_result(epoch) for epoch in range(first_epoch, cluster.get_epoch())]
    published = [result for result in results if result and result["status"] == "published"]
    for result in published:
        print(
            f"epoch +{result['epoch'] - first_epoch}: floods={result['activity']['floods']}",
            f"sources={len(result['sources'])} partial={result['partial_contributors']}",
            f"window_gap={result['window_gap_contributors']}",
        )
    if len(published) < len(results) * 0.7:
        raise SetupError(f"only {len(published)} of {len(results)} epochs were published")
    flood_count = sum(bool(result["activity"]["floods"]) for result in published)
    listing_count = sum(bool(result["sources"]) for result in published)
    verdict = f"of {len(published)} results, {flood_count} have a flood, {listing_count} a source"
    return flood_count + listing_count > 0, verdict


run_scenario(
    run_test,
    member_count=6,
    epoch_seconds=EPOCH_SECONDS,
    collector_count=1 + USES_COLLECTOR,
    settings=f"[detection]\nflood_baseline_seconds = {BASELINE_SECONDS}\n"
    f"scan_window_seconds = 20\n{SMALL_LAYOUT}",
)
