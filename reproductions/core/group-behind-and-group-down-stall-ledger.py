"""Group c's clocks step back, which is tolerated. Then group b is down, and the ledger stops.

Groups a and c keep their majorities, so each epoch is due as `failed` 20 s after its close.
Every such epoch is a race, so the epochs are short.
Needs a C compiler. --control leaves the clocks right. OFFSET_SECONDS changes the offset.
"""

import os
import time

from cluster import SMALL_LAYOUT, SetupError, run_scenario, sleep_until, start_cluster
from wall_clock import set_wall_offset

OFFSET_SECONDS = float(os.environ.get("OFFSET_SECONDS", "-3600"))
OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "100"))
EPOCH_SECONDS = int(os.environ.get("EPOCH_SECONDS", "2"))
MAX_LATENCY_SECONDS = 30


def run_test(cluster, is_control):
    for node in cluster.get_group("c"):
        set_wall_offset(node, 0)
    start_cluster(cluster)
    for node in cluster.get_group("c"):
        set_wall_offset(node, 0 if is_control else OFFSET_SECONDS)
    epoch = cluster.get_epoch()
    result = cluster.get_result(epoch)
    if not result or result["status"] != "published":
        raise SetupError("the step of the clocks alone was not tolerated")
    sleep_until(cluster.get_close(epoch) + EPOCH_SECONDS / 2)
    for node in cluster.get_group("b"):
        node.stop_process()
    deadline, next_epoch, max_latency = time.time() + OUTAGE_SECONDS, epoch + 1, 0
    while time.time() < deadline and max_latency < MAX_LATENCY_SECONDS + 5:
        latency = time.time() - cluster.get_close(next_epoch)
        max_latency = max(max_latency, latency)
        if result := cluster.gateways[0].get_json(f"/v1/epochs/{next_epoch}"):
            print(f"epoch +{next_epoch - epoch}: {result['status']} after {latency:.1f} s")
            next_epoch += 1
        else:
            time.sleep(0.1)
    print({node.name: node.get_text("/healthz") for node in cluster.nodes[::6]})
    verdict = f"{next_epoch - epoch - 1} results in the outage, "
    return max_latency > MAX_LATENCY_SECONDS, verdict + f"longest wait {max_latency:.1f} s"


run_scenario(run_test, member_count=5, epoch_seconds=EPOCH_SECONDS, settings=SMALL_LAYOUT)
