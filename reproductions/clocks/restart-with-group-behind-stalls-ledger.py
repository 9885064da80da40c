"""After a power loss of 30 s, no epoch ends if one group starts with clocks that are an hour behind.

Needs libfaketime. `--control` leaves the clocks right. OFFSET_SECONDS changes the offset.
"""

import os
import time

from cluster import SMALL_LAYOUT, run_scenario, start_cluster, summarize_result

OFFSET_SECONDS = int(os.environ.get("OFFSET_SECONDS", "-3600"))


def run_test(cluster, is_control):
    for node in cluster.get_group("c"):
        node.enable_fake_clock()
    start_cluster(cluster)
    outage_epoch = cluster.get_epoch()
    for node in cluster.nodes:
        node.stop_process()
    for node in cluster.get_group("c"):
        node.set_clock_offset(0 if is_control else OFFSET_SECONDS)
    time.sleep(30)
    for node in cluster.nodes:
        node.start_process()
    epoch = cluster.get_epoch() + 4
    result = cluster.get_result(epoch, timeout=16 + 35)
    latest = cluster.gateways[0].get_json("/v1/epochs/latest?summary=true")
    print({node.name: node.get_text("/healthz") for node in cluster.nodes[::3]})
    return not result, f"{summarize_result(result)}; latest epoch is the outage's {latest['epoch'] - outage_epoch:+}"


run_scenario(run_test, member_count=5, epoch_seconds=4, settings=SMALL_LAYOUT)
