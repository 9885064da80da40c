"""Group c is down when a key rotation starts, so that all epochs under it fail. All groups then restore backups from before the rotation.

Every gateway keeps running, and every installed file is current. The control stops group c after one result under the new key.
"""

import signal
import sys

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until
from restore_steps import (
    back_up_groups,
    find_publication,
    log_state,
    rotate_signing_key,
    start_nodes,
    stop_nodes,
)


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    back_up_groups(consortium)
    first_epoch = consortium.change_configuration(rotate_signing_key(consortium, "a"), is_installed_by_members=True)
    wait_until(lambda: all(it.get_version() == 2 for it in consortium.processes), 4, "version 2 at all processes")
    consortium.sleep_until_epoch(first_epoch + (1 if IS_CONTROL else -1), 0.8)
    for index in (1, 2, 3):
        consortium.nodes[f"c{index}"].stop_process(signal.SIGKILL)
    wait_until(lambda: consortium.gateways["m1"].get_json(f"/v1/epochs/{first_epoch + 1}"), 40, "failed epoch under version 2")
    stop_nodes(consortium)
    start_nodes(consortium, "abc")
    result = find_publication(consortium, 50)
    log_state(consortium)
    if not result and "--confirm-restore" in sys.argv:
        consortium.run_command("a", "group", "confirm-restore", "--config", consortium.nodes["a1"].config_path)
        log("results resume after confirm-restore:", bool(find_publication(consortium, 40)))
        log_state(consortium)
    return not result, "results have resumed" if result else "no result for 50 s, although all nodes and gateways run"


run_scenario(run_restore)
