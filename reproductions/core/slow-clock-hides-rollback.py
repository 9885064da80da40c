"""Groups a and b return from old disks after they acknowledged an epoch, a with clocks a minute behind.

Group a starts 3 s before b. --control leaves its clocks correct.
Needs a C compiler.
"""

import time

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    run_scenario,
    sleep_until,
    start_cluster,
    summarize_result,
)
from wall_clock import set_wall_offset


def run_test(cluster, is_control):
    nodes = cluster.get_group("a") + cluster.get_group("b")
    for node in nodes:
        set_wall_offset(node, 0)
    epoch = start_cluster(cluster)
    close, gateway = cluster.get_close(epoch), cluster["m01"]
    sleep_until(close - 1.4)
    for node in nodes:
        node.pause_process()
        node.save_disk()
        node.resume_process()
    # A late member keeps the epoch open, so the receipts precede the result.
    cluster["m07"].pause_process()
    sleep_until(close + 2.6)
    state = (gateway.get_json(f"/v1/submissions/{epoch}") or {}).get("state")
    for node in nodes:
        node.stop_process()
    if state != "acknowledged" or gateway.get_json(f"/v1/epochs/{epoch}"):
        raise SetupError(f"the submission is {state}, or epoch {epoch} is final")
    for node in nodes:
        node.restore_disk()
    for node in cluster.get_group("a"):
        set_wall_offset(node, 0 if is_control else -60)
        node.start_process()
    time.sleep(3)
    for node in cluster.get_group("b"):
        node.start_process()
    result = cluster.get_result(epoch)
    time.sleep(3)
    record = gateway.get_json(f"/v1/submissions/{epoch}")
    alarms = [alarm["violation"] for alarm in gateway.get_json("/v1/alarms")]
    verdict = f"{record['state']}, {record['inclusion']}, alarms {alarms}; {summarize_result(result)}"
    return record["inclusion"] == "excluded", verdict


run_scenario(run_test, member_count=7, epoch_seconds=10, settings=SMALL_LAYOUT)
