"""A gateway starts with a clock that is past the nodes' certificates, and stays cut off after the correction.

Needs a C compiler. With --control, its clock is 10 days ahead instead of 30, which expires nothing.
"""

import os
import runpy
import time
from pathlib import Path
from unittest.mock import patch

from consortium_harness import IS_CONTROL, run_scenario

set_wall_offset = runpy.run_path(str(Path(__file__).parents[1] / "core/wall_clock.py"))["set_wall_offset"]
DAY_SECONDS = 86400


def run_start(consortium):
    issue_keys = consortium.issue_keys

    def issue_old_node_keys(process):
        """Leaves a node's certificate 20 days."""
        issue_keys(process)
        process.cluster = consortium
        if process.role == "aggregator":
            set_wall_offset(process, -710 * DAY_SECONDS)
            with patch.dict(os.environ, process.environment):
                issue_keys(process)

    consortium.issue_keys = issue_old_node_keys
    consortium.found_consortium()
    consortium.wait_for_publication()
    gateway = consortium.gateways["m6"]
    gateway.stop_process()
    set_wall_offset(gateway, (10 if IS_CONTROL else 30) * DAY_SECONDS)
    gateway.start_process(gateway.environment)
    time.sleep(3)
    set_wall_offset(gateway, 0)
    first_epoch = consortium.get_current_epoch()
    presence = ["m6" in consortium.find_result(epoch)["contributors"] for epoch in range(first_epoch, first_epoch + 10)]
    return not presence[-1], f"m6 contributes to {sum(presence)} of 10 epochs after the correction; {gateway.send_request('/healthz')}"


run_scenario(run_start)
