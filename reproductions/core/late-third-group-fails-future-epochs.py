"""All nodes lose power. Groups a and b return with clocks 10 minutes ahead, and c follows 8 s later.

The clocks of c and of all gateways are right. --control starts c first. Needs a C compiler.
"""

import time

from cluster import SMALL_LAYOUT, run_scenario, start_cluster
from wall_clock import set_wall_offset


def run_test(cluster, is_control):
    fast_nodes, gateway = cluster.get_group("a") + cluster.get_group("b"), cluster["m01"]
    start_cluster(cluster)
    for node in cluster.nodes:
        node.stop_process()
    # The gateways report their clocks once a result is 10 s late.
    time.sleep(15)
    for node in fast_nodes:
        set_wall_offset(node, 600)
    for nodes in (fast_nodes, cluster.get_group("c"))[:: -1 if is_control else 1]:
        for node in nodes:
            node.start_process()
        time.sleep(8)
    for node in fast_nodes:
        set_wall_offset(node, 0)
    time.sleep(20)
    latest = gateway.get_json("/v1/epochs/latest?summary=true")
    lead_seconds = cluster.get_close(latest["epoch"]) - time.time()
    print("health:", gateway.get_text("/healthz"))
    verdict = f"the newest epoch is {latest['status']}, and closes in {lead_seconds:.0f} s"
    return lead_seconds > 0, f"20 s after the correction, {verdict}"


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
