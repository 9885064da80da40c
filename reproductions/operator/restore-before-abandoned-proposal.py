"""Groups that are restored from a backup that precedes a version with `--abandon` never get that version, or any newer result.

All gateways run, and every installed file has the version. The control abandons no proposal. RESTORED_GROUPS=ab leaves c intact.
"""

import os

from consortium_harness import IS_CONTROL, run_scenario
from restore_steps import back_up_groups, find_publication, log_state, start_nodes, stop_nodes


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    back_up_groups(consortium)
    options = []
    if not IS_CONTROL:
        proposal = consortium.exchange / "first-proposal.toml"
        consortium.run_command("a", "consortium", "propose", "--remove", "m6", "--start-in", "48h", "--output", proposal)
        consortium.run_command("a", "consortium", "sign", proposal, "--output", consortium.exchange / "a.signature")
        options = ["--abandon", proposal]
    first_epoch = consortium.change_configuration(*options, settings="detection.scan_min_probes = 6\n", is_installed_by_members=True)
    consortium.sleep_until_epoch(first_epoch)
    result = consortium.wait_for_publication()
    stop_nodes(consortium)
    start_nodes(consortium, os.environ.get("RESTORED_GROUPS", "abc"))
    if find_publication(consortium, 45):
        return consortium.gateways["m1"].get_json(f"/v1/epochs/{result['epoch']}") != result, "results have resumed"
    log_state(consortium)
    return True, "no result within 45 s of the restore, although all nodes and gateways run"


run_scenario(run_restore)
