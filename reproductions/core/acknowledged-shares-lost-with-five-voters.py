"""Kills 2 of 5 voters in groups a and b after the receipts of an epoch that awaits a member.

--control kills the same nodes in the same state, but before the receipts.
"""

import time

from cluster import (
    SetupError,
    run_scenario,
    sleep_until,
    start_cluster,
    summarize_result,
    wait_until,
)

VICTIM_NAMES = ("a4", "a5", "b4", "b5")
CONTROL_OFFSET_SECONDS = 0.6


def list_states(gateways, epoch):
    records = (gateway.get_json(f"/v1/submissions/{epoch}") or {} for gateway in gateways)
    return [record.get("state") for record in records]


def run_test(cluster, is_control):
    *gateways, late_gateway = cluster.gateways
    victims = [cluster[name] for name in VICTIM_NAMES]
    epoch = start_cluster(cluster)
    for _ in range(4):
        close = cluster.get_close(epoch)
        sleep_until(close - 0.2)
        late_gateway.pause_process()
        sleep_until(close + CONTROL_OFFSET_SECONDS)
        if not is_control:
            wait_until(lambda e=epoch: set(list_states(gateways, e)) == {"acknowledged"}, 2)
        states, offset = list_states(gateways, epoch), time.time() - close
        for node in victims:
            node.child.kill()
        if set(states) != {"pending" if is_control else "acknowledged"}:
            raise SetupError(f"unexpected states {states} at {offset:.2f} s after the close")
        result = cluster.get_result(epoch)
        late_gateway.resume_process()
        print(f"kill at {offset:.2f} s, {states[0]}: {summarize_result(result)}")
        if not result or result["status"] != "published":
            return True, f"{summarize_result(result)}, with 3 of 5 voters in every group"
        for node in victims:
            node.stop_process()
            node.start_process()
        sleep_until(cluster.get_close(cluster.get_epoch()) + 3)
        epoch = cluster.get_epoch()
    return False, "every epoch was published"


run_scenario(run_test, member_count=6, node_count=5, voter_count=5)
