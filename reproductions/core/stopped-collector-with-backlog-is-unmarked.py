"""A collector stops while its link carries the counts of a burst. Its member loses votes, and is not partial.

`--control` leaves the stop out.
"""

import random

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    encode_netflow_v5,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
)

LINK_MBIT, BURST_DATAGRAM_COUNT, STOP_SECONDS, TRIAL_COUNT = 70, 18_000, 0.42, 3


def run_test(cluster, is_control):
    collector, gateway = cluster["m01-c1"], cluster["m01"]
    for process in cluster.collectors[1:]:
        path = process.directory / "config.toml"
        path.write_text("link_mbit_per_second = 1\n" + path.read_text())
    collector.limit_rate(LINK_MBIT)
    datagrams = [encode_netflow_v5([((46 << 24) + random.getrandbits(24), (10 << 24) + random.getrandbits(24)) for _ in range(30)]) for _ in range(BURST_DATAGRAM_COUNT)]
    first_epoch, unmarked_count = start_cluster(cluster) + 1, 0
    for index, source in enumerate(create_sources(0, TRIAL_COUNT)):
        epoch = first_epoch + 3 * index
        close = cluster.get_close(epoch)
        for tick in range(10):
            sleep_until(close - 0.3 + tick / 50)
            for datagram in datagrams[tick::10]:
                collector.flow_socket.sendto(datagram, ("127.0.0.1", collector.port + 2))
        for process in (collector, cluster["m02"], cluster["m03"]):
            process.send_records(cluster.create_probes(source, 6))
        if not is_control:
            sleep_until(close + STOP_SECONDS)
            collector.pause_process()
            sleep_until(close + 2)
            collector.resume_process()
        result = cluster.get_result(epoch, cluster["m02"])
        is_full = "m01" in result["contributors"] and "m01" not in result["partial_contributors"]
        is_listed = format_host(source) in str(result)
        losses = (gateway.get_json(f"/v1/submissions/{epoch}") or {}).get("losses", [])
        print(index, result["status"], f"{is_full=} {is_listed=}", [loss["cause"] for loss in losses], flush=True)
        unmarked_count += is_full and not is_listed
    return unmarked_count > 0, f"m01 lost a vote as a full contributor in {unmarked_count} of {TRIAL_COUNT} epochs"


run_scenario(run_test, member_count=6, epoch_seconds=2, collector_count=2, settings=SMALL_LAYOUT, isolated=True)
