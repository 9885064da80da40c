"""Group a starts first, with clocks an hour ahead, and later loses its disks.

The clocks are correct from before the other groups start. --control never changes them.
Needs a C compiler.
"""

import time

from cluster import SMALL_LAYOUT, run_scenario, wait_until
from wall_clock import set_wall_offset


def run_test(cluster, is_control):
    nodes, gateway = cluster.get_group("a"), cluster.gateways[0]
    for node in nodes:
        set_wall_offset(node, 0 if is_control else 3600)
        node.start_process()
    time.sleep(5)
    for node in nodes:
        set_wall_offset(node, 0)
    for process in cluster.processes.values():
        if process not in nodes:
            process.start_process()
    cluster.wait_for_published()
    time.sleep(4)
    for node in nodes:
        node.stop_process()
    for node in nodes:
        node.erase_disk()
        node.start_process()
    first_epoch = cluster.get_epoch() + 1

    def list_results():
        results = (gateway.get_json(f"/v1/epochs/{e}") for e in range(first_epoch, cluster.get_epoch()))
        return [result.get("reason") or result["status"] for result in results if result]

    is_recovered = wait_until(lambda: "published" in list_results() or time.sleep(1), 60)
    print("health:", {node.name: node.get_text("/healthz") for node in cluster.nodes})
    return not is_recovered, f"the epochs after the start of group a: {list_results()}"


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
