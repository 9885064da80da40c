"""A gateway whose machine is suspended across a close counts later records in the closed epoch.

Needs root and a C compiler. --control pauses it equally long, while its monotonic clock continues.
"""

import os

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
    summarize_result,
)
from delay_line import delay_packets
from suspension import enable_suspension, suspend_process

SUSPENSION_SECONDS = float(os.environ.get("SUSPENSION_SECONDS", "2"))
LEAD_SECONDS = 0.8
ROUND_TRIP_SECONDS = 0.02


def run_test(cluster, is_control):
    gateway, *others = cluster.gateways
    enable_suspension(gateway)
    with delay_packets(gateway, "to", ROUND_TRIP_SECONDS):
        epoch = start_cluster(cluster) + 1
        close, sources = cluster.get_close(epoch), create_sources(1, 2)
        sleep_until(close - 3)
        for other in others[:2]:
            other.send_records([r for source in sources for r in cluster.create_probes(source, 6)])
        gateway.send_records(cluster.create_probes(sources[0], 6))
        sleep_until(close - LEAD_SECONDS)
        suspend_process(gateway, SUSPENSION_SECONDS, stops_clock=not is_control)
        offset = SUSPENSION_SECONDS - 0.15
        sleep_until(close + offset)
        gateway.send_records(cluster.create_probes(sources[1], 6))
        result = cluster.get_result(epoch, others[0])
        next_result = cluster.get_result(epoch + 1, others[0])
        record = gateway.get_json(f"/v1/submissions/{epoch}") or {}
    hosts = [host for source in result["sources"] for host in source["hosts"]]
    print(summarize_result(result), "window gaps", result["window_gap_contributors"], hosts)
    print("next epoch:", summarize_result(next_result))
    print(gateway.name, {key: record.get(key) for key in ("state", "inclusion", "losses")})
    is_listed, is_partial = format_host(sources[1]) in hosts, gateway.name in result["partial_contributors"]
    verdict = f"third member first probed {offset:.2f} s after the close: {is_listed=}, {is_partial=}"
    return is_listed and not is_partial, verdict


settings = "[detection]\nscan_window_seconds = 10\n" + SMALL_LAYOUT
run_scenario(run_test, member_count=6, settings=settings, isolated=True)
