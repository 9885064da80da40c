"""One node in each group is suspended briefly, and then reports its group's time too early.

Healthy gateways follow them, and become partial or abstain. Needs a C compiler.
--control pauses the nodes equally long, while their monotonic clocks continue.
GROUP_NAMES selects the groups. With --group-behind, group c has wrong clocks, and GROUP_NAMES=a suffices.
"""

import os
import sys

from cluster import SMALL_LAYOUT, run_scenario, sleep_until, start_cluster, summarize_result
from combined_faults import run_threads
from suspension import enable_suspension, suspend_process
from wall_clock import set_wall_offset

SUSPENSION_SECONDS = float(os.environ.get("SUSPENSION_SECONDS", "0.3"))
GROUP_NAMES = os.environ.get("GROUP_NAMES", "abc")


def run_test(cluster, is_control):
    for node in cluster.nodes:
        set_wall_offset(node, 0)
        enable_suspension(node)
    first_epoch, affected_count = start_cluster(cluster) + 1, 0
    for node in cluster.get_group("c"):
        set_wall_offset(node, -3600 * ("--group-behind" in sys.argv))
    for index in range(6):
        nodes = [cluster.get_group(group)[(index + index // 3 * shift) % 3] for shift, group in enumerate(GROUP_NAMES)]
        # The nodes resume just before the gateways' last poll of the epoch.
        poll_time = cluster.get_close(first_epoch + index) - cluster.epoch_seconds / 10
        sleep_until(poll_time - 0.05 - SUSPENSION_SECONDS)
        run_threads((suspend_process, node, SUSPENSION_SECONDS, not is_control) for node in nodes)
    for epoch in range(first_epoch, first_epoch + 7):
        result = cluster.get_result(epoch)
        print(summarize_result(result))
        for gateway in cluster.gateways:
            if gateway.name not in set(result["contributors"]) - set(result["partial_contributors"]):
                affected_count += 1
                path = f"/v1/submissions/{epoch}"
                print("  ", gateway.name, (gateway.get_json(path) or {}).get("losses") or gateway.get_text(path))
    return affected_count > 0, f"healthy members were partial or absent {affected_count} times"


run_scenario(run_test, member_count=7, epoch_seconds=int(os.environ.get("EPOCH_SECONDS", "4")), settings=SMALL_LAYOUT)
