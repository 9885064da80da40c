"""All nodes are down for 45 s. Group a returns with clocks 40 s behind, and c starts 5 s after a and b.

All other clocks are right. --control starts the three groups together. Needs a C compiler.
"""

import time

from cluster import SMALL_LAYOUT, run_scenario, start_cluster, wait_until
from wall_clock import set_wall_offset


def run_test(cluster, is_control):
    gateway = cluster["m01"]
    start_cluster(cluster)
    for node in cluster.nodes:
        node.stop_process()
    time.sleep(45)
    for node in cluster.get_group("a"):
        set_wall_offset(node, -40)
    for node in cluster.get_group("a") + cluster.get_group("b"):
        node.start_process()
    time.sleep(0 if is_control else 5)
    for node in cluster.get_group("c"):
        node.start_process()
    first_epoch = cluster.get_epoch() + 1

    def list_results():
        epochs = range(first_epoch, cluster.get_epoch())
        results = filter(None, (gateway.get_json(f"/v1/epochs/{epoch}") for epoch in epochs))
        return [result.get("reason") or result["status"] for result in results]

    is_recovered = wait_until(lambda: "published" in list_results() or time.sleep(1), 90)
    latest = gateway.get_json("/v1/epochs/latest?summary=true")
    print("health:", {node.name: node.get_text("/healthz")[0] for node in cluster.nodes})
    print("the newest result:", latest["status"], "latency_ms", latest["latency_ms"])
    return not is_recovered, f"the epochs after the start of group c: {list_results()}"


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
