"""All clocks of group c jump outside the certificates' validity, and one node of group a restarts.

Needs a C compiler. --control limits the jump to an hour, and --no-restart omits the restart.
--gateway steps one gateway's clock instead, and restarts one node in each of two groups.
--collector steps a separate collector's clock, and restarts its gateway.
"""

import os
import signal
import sys

from cluster import SMALL_LAYOUT, run_scenario, sleep_until, start_cluster, summarize_result
from wall_clock import set_wall_offset

OFFSET_SECONDS = float(os.environ.get("OFFSET_DAYS", "-3")) * 86400
EPOCH_COUNT = 6
IS_COLLECTOR = "--collector" in sys.argv


def run_test(cluster, is_control):
    is_gateway = "--gateway" in sys.argv
    processes = cluster.gateways[-1:] if is_gateway else cluster.get_group("c")
    restarted_names = ("a2", "b2")[: 1 + is_gateway]
    if IS_COLLECTOR:
        processes, restarted_names = cluster.collectors[-1:], [cluster.gateways[-1].name]
    for process in processes:
        set_wall_offset(process, 0)
    epoch = start_cluster(cluster)
    for process in processes:
        set_wall_offset(process, -3600 if is_control else OFFSET_SECONDS)
    sleep_until(cluster.get_close(epoch + 1) + 1.5)
    for name in () if "--no-restart" in sys.argv else restarted_names:
        cluster[name].stop_process(signal.SIGTERM)
        cluster[name].start_process()
    affected_count = 0
    for index in range(EPOCH_COUNT):
        cluster.get_result(epoch + index)
        result = cluster.gateways[0].get_json(f"/v1/epochs/{epoch + index}?summary=true")
        print(summarize_result(result), result and f"{result['latency_ms']} ms")
        affected_count += not result or len(result["contributors"]) < len(cluster.gateways)
        if not result:
            break
    print({p.name: p.get_text("/healthz") for p in cluster.processes.values() if not p.is_healthy()})
    if IS_COLLECTOR:
        return not processes[0].is_healthy(), f"collector: {processes[0].get_text('/healthz')}"
    return affected_count > 0, f"{affected_count} of {EPOCH_COUNT} epochs failed or lack a member"


run_scenario(
    run_test,
    member_count=6,
    epoch_seconds=4,
    collector_count=1 + IS_COLLECTOR,
    settings=SMALL_LAYOUT,
)
