"""Groups that are restored from a backup of version 1 regain the started version 2, but never the pending version 3.

Version 3 removes a member, and is in every node's installed file. The control backs up after version 2 has started.
"""

from consortium_harness import IS_CONTROL, SetupError, log, run_scenario
from restore_steps import back_up_groups, log_state, start_nodes, stop_nodes


def run_restore(consortium):
    consortium.found_consortium(7)
    consortium.wait_for_publication()
    back_up_groups(consortium)
    consortium.sleep_until_epoch(consortium.change_configuration(settings="detection.scan_min_probes = 6\n"))
    consortium.wait_for_publication()
    if IS_CONTROL:
        back_up_groups(consortium)
    first_epoch = consortium.change_configuration("--remove", "m7", start_in=40, is_installed_by_members=True)
    consortium.wait_for_publication()
    stop_nodes(consortium)
    start_nodes(consortium, "abc")
    if consortium.wait_for_publication()["epoch"] >= first_epoch - 2:
        raise SetupError("the restore has not ended before the start of version 3")
    log("results have resumed; versions of the nodes:", [node.get_version() for node in consortium.nodes.values()])
    outcomes = consortium.describe_epochs(first_epoch - 1, first_epoch + 10)
    log_state(consortium)
    return set(outcomes[1:]) != {"published:6"}, f"from the epoch before the removal of one of 7 members: {outcomes}"


run_scenario(run_restore)
