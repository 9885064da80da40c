"""A key rotation starts while groups a and b are down. They are restored from backups that precede it, and results never resume.

Group c is intact, and every installed file has the version. The control backs up after the version is installed.
RESTORED_GROUPS and OUTAGE_SECONDS vary the case.
"""

import os
import time

from consortium_harness import IS_CONTROL, run_scenario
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
    first_epoch = consortium.change_configuration(rotate_signing_key(consortium, "a"), start_in=8, is_installed_by_members=True)
    consortium.wait_for_publication()
    if IS_CONTROL:
        back_up_groups(consortium)
    stop_nodes(consortium)
    consortium.sleep_until_epoch(first_epoch)
    time.sleep(int(os.environ.get("OUTAGE_SECONDS", "30")))
    start_nodes(consortium, os.environ.get("RESTORED_GROUPS", "ab"))
    result = find_publication(consortium, 70)
    log_state(consortium)
    return not result, "results have resumed" if result else "no result within 70 s of the restore, although all nodes and gateways run"


run_scenario(run_restore)
