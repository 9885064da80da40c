"""A backup has a pending version that is cancelled later. Groups restored after its start time never get the newer results.

All gateways run, and every installed file has the replacement. The control backs up after the cancellation.
"""

import os

from consortium_harness import IS_CONTROL, log, run_scenario
from restore_steps import back_up_groups, find_publication, log_state, start_nodes, stop_nodes


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    cancelled_epoch = consortium.change_configuration(settings="detection.scan_min_probes = 7\n", start_in=14)
    consortium.wait_for_publication()
    back_up_groups(consortium)
    consortium.change_configuration(settings="detection.scan_min_probes = 6\n", start_in=6, is_installed_by_members=True)
    log(consortium.proposal_text)
    consortium.wait_for_publication()
    if IS_CONTROL:
        back_up_groups(consortium)
    consortium.sleep_until_epoch(cancelled_epoch + 1)
    result = consortium.wait_for_publication()
    stop_nodes(consortium)
    start_nodes(consortium, os.environ.get("RESTORED_GROUPS", "abc"))
    if find_publication(consortium, 45):
        return consortium.gateways["m1"].get_json(f"/v1/epochs/{result['epoch']}") != result, "results have resumed"
    log_state(consortium)
    return True, "no result within 45 s of the restore, although all nodes and gateways run"


run_scenario(run_restore)
