"""A short flood exceeds three collectors' links, and later epochs lack votes without a mark or a loss.

Each scanner sends 4 probes at the end of the flood, and a fifth after it, in an epoch of full contributors.
The links carry twice their configured rate. The arguments are the flood's records a second and its epochs.
`--control` leaves the flood out.
"""

import random
import sys

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    create_sources,
    encode_netflow_v5,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
)

CONFIGURED_MBIT, LINK_MBIT, WINDOW_SECONDS = 1, 2, 36
RECORDS_PER_SECOND, FLOOD_EPOCH_COUNT = [int(it) for it in sys.argv[1:] if it.isdigit()] or [42_000, 4]
TICKS_PER_SECOND, LATER_EPOCH_COUNT, SCANNERS_PER_EPOCH = 20, 8, 5


def create_datagram():
    return encode_netflow_v5([((46 << 24) + random.getrandbits(24), (10 << 24) + random.getrandbits(24)) for _ in range(30)])


def run_test(cluster, is_control):
    collectors, gateways = cluster.collectors[:3], cluster.gateways[:3]
    for collector in cluster.collectors:
        path = collector.directory / "config.toml"
        path.write_text(f"link_mbit_per_second = {CONFIGURED_MBIT}\n{path.read_text()}")
    for collector in collectors:
        collector.limit_rate(LINK_MBIT)
    datagrams = [create_datagram() for _ in range(15_000)]
    start_cluster(cluster)
    # The window gap of the start must have ended.
    sleep_until(cluster.get_close(cluster.get_epoch() + WINDOW_SECONDS // cluster.epoch_seconds - FLOOD_EPOCH_COUNT) + 0.5)
    flood_epoch = cluster.get_epoch() + FLOOD_EPOCH_COUNT
    for tick in range(0 if is_control else (FLOOD_EPOCH_COUNT * cluster.epoch_seconds - 1) * TICKS_PER_SECOND):
        sleep_until(cluster.get_close(flood_epoch - FLOOD_EPOCH_COUNT) + 0.3 + tick / TICKS_PER_SECOND)
        for collector in collectors:
            for datagram in random.sample(datagrams, RECORDS_PER_SECOND // 30 // TICKS_PER_SECOND):
                collector.flow_socket.sendto(datagram, ("127.0.0.1", collector.port + 2))
    epochs = range(flood_epoch + 1, flood_epoch + 1 + LATER_EPOCH_COUNT)
    scanners = {epoch: create_sources((epoch - flood_epoch) * SCANNERS_PER_EPOCH, SCANNERS_PER_EPOCH) for epoch in epochs}

    def send_probes(sources, count):
        for collector in collectors:
            collector.send_records([record for source in sources for record in cluster.create_probes(source, count)])

    sleep_until(cluster.get_close(flood_epoch) - 0.4)
    send_probes([source for sources in scanners.values() for source in sources], 4)
    for epoch in epochs:
        sleep_until(cluster.get_close(epoch) - cluster.epoch_seconds / 2)
        send_probes(scanners[epoch], 1)
    unmarked_count = full_count = 0
    for epoch in epochs:
        result = cluster.get_result(epoch, cluster.gateways[-1])
        records = [gateway.get_json(f"/v1/submissions/{epoch}") or {} for gateway in gateways]
        losses = sorted({loss["cause"] for record in records for loss in record.get("losses", [])})
        listed_count = sum(format_host(source) in str(result) for source in scanners[epoch])
        marks = {key: result[key] for key in ("partial_contributors", "window_gap_contributors", "truncated") if result.get(key)}
        print(f"+{epoch - flood_epoch} {result['status']} members={len(result['contributors'])} {marks=} {losses=} listed={listed_count}/{SCANNERS_PER_EPOCH}")
        if result["status"] == "published" and len(result["contributors"]) == len(cluster.gateways):
            full_count += 1
            unmarked_count += listed_count < SCANNERS_PER_EPOCH and not marks and not losses
    if not full_count:
        raise SetupError("no later epoch was published with all members")
    return unmarked_count > 0, f"{unmarked_count} of {full_count} results with all members lack scanners, without a mark or a loss"


run_scenario(run_test, member_count=6, epoch_seconds=4, collector_count=2, settings=f"[detection]\nscan_window_seconds = {WINDOW_SECONDS}\n{SMALL_LAYOUT}", isolated=True)
