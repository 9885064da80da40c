"""Cuts one gateway off from group c for 1.5 s just after its upload. --control cuts nothing.

Needs root.
"""

import time

from cluster import SMALL_LAYOUT, run_scenario, sleep_until, start_cluster


def run_test(cluster, is_control):
    gateway = cluster["m06"]
    start_cluster(cluster)
    for offset in (0.26, 0.23, 0.29, 0.20, 0.27):
        epoch = cluster.get_epoch() + 1
        sleep_until(cluster.get_close(epoch) + offset)
        if not is_control:
            gateway.block_peers(cluster.get_group("c"))
        result = cluster.get_result(epoch, gateway)
        first = gateway.get_json(f"/v1/submissions/{epoch}") or {}
        time.sleep(1.5)
        if not is_control:
            gateway.unblock_peers()
        time.sleep(1.5)
        last = gateway.get_json(f"/v1/submissions/{epoch}") or {}
        answers = [(record.get("state"), record.get("inclusion")) for record in (first, last)]
        print(f"cut at {offset} s: {result['status']}, then {answers}")
        if answers[0][0] != answers[1][0]:
            return True, f"after the result was served, the state changed: {answers}"
    return False, "no state changed after its epoch was final"


run_scenario(run_test, isolated=True, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
