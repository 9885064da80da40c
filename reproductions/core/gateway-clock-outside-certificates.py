"""A gateway restarts with a wall clock that is 30 days behind, and its member is left out.

Needs a C compiler. --control uses an offset of one hour. OFFSET_SECONDS changes the offset.
--step changes the clock of the running gateway instead.
"""

import os
import signal
import sys

from cluster import SMALL_LAYOUT, run_scenario, start_cluster, summarize_result
from wall_clock import set_wall_offset

OFFSET_SECONDS = float(os.environ.get("OFFSET_SECONDS", str(-30 * 86_400)))
EPOCH_COUNT = 3


def run_test(cluster, is_control):
    gateway, other_gateway = cluster.gateways[:2]
    set_wall_offset(gateway, 0)
    start_cluster(cluster)
    set_wall_offset(gateway, -3600 if is_control else OFFSET_SECONDS)
    if "--step" not in sys.argv:
        gateway.stop_process(signal.SIGTERM)
        gateway.start_process()
    first_epoch, absent_count = cluster.get_epoch() + 2, 0
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
        result = cluster.get_result(epoch, other_gateway)
        absent_count += gateway.name not in result["contributors"]
        print(summarize_result(result))
    print("healthz:", gateway.get_text("/healthz"))
    print("last log line:", (gateway.directory / "log").read_text().splitlines()[-1])
    return absent_count > 0, f"the member is absent from {absent_count} of {EPOCH_COUNT} epochs"


run_scenario(run_test, member_count=6, epoch_seconds=2, settings=SMALL_LAYOUT)
