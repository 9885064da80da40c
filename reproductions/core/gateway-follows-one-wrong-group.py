"""A gateway that starts with the same wrong wall clock as one group ignores the other two groups.

Needs a C compiler. OFFSET_SECONDS changes the offset: 3 moves votes, 3600 empties the blocklist.
--control gives only the gateway the wrong clock, and --group-only only the group.
"""

import os
import signal
import sys

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    format_host,
    run_scenario,
    send_scanners,
    sleep_until,
    start_cluster,
    summarize_result,
)
from wall_clock import set_wall_offset

OFFSET_SECONDS = float(os.environ.get("OFFSET_SECONDS", "3600"))
EPOCH_COUNT = 4


def count_blocklist_entries(gateway):
    blocklist = gateway.get_json("/v1/blocklist")
    return len(blocklist["entries"]) if blocklist else gateway.get_text("/v1/blocklist")


def run_test(cluster, is_control):
    gateway, *others = cluster.gateways
    for node in cluster.get_group("c"):
        set_wall_offset(node, 0)
    epoch = start_cluster(cluster)
    send_scanners(cluster, create_sources(100, 10))
    cluster.get_result(epoch)
    for node in cluster.get_group("c"):
        set_wall_offset(node, 0 if is_control else OFFSET_SECONDS)
    sleep_until(cluster.get_close(cluster.get_epoch()) + 1)
    gateway.stop_process(signal.SIGTERM)
    set_wall_offset(gateway, 0 if "--group-only" in sys.argv else OFFSET_SECONDS)
    gateway.start_process()

    # The gateway gets the probes of source `index` in one epoch, and two others in every epoch.
    first_epoch, sources = cluster.get_epoch() + 2, create_sources(1, EPOCH_COUNT)
    for index, source in enumerate(sources):
        sleep_until(cluster.get_close(first_epoch + index) - cluster.epoch_seconds / 2)
        gateway.send_records(cluster.create_probes(source, 6))
        for other in others[:2]:
            other.send_records([r for item in sources for r in cluster.create_probes(item, 6)])
    absent_count = moved_count = 0
    for index, source in enumerate(sources):
        result = cluster.get_result(first_epoch + index, others[0])
        hosts = [host for item in result.get("sources", []) for host in item["hosts"]]
        absent_count += gateway.name not in result["contributors"]
        moved_count += len(set(hosts) - {format_host(source)})
        print(summarize_result(result), "expected", format_host(source), "listed", hosts)
    # Both blocklists need a moment to apply the last result.
    sleep_until(cluster.get_close(first_epoch + EPOCH_COUNT - 1) + 2.5)
    counts = [count_blocklist_entries(process) for process in (gateway, others[0])]
    print("healthz:", gateway.get_text("/healthz"))
    verdict = f"absent from {absent_count} of {EPOCH_COUNT} epochs, {moved_count} moved votes, "
    verdict += f"blocklist entries {counts[0]} against {counts[1]} at another member"
    return absent_count + moved_count > 0 or counts[0] != counts[1], verdict


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
