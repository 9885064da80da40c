"""A key rotation is copied to all nodes in time, while groups a and b are stopped. They start after it, and results never resume.

No disk is lost. The control stops the two groups just after the copy.
"""

import sys
import time

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until
from restore_steps import find_publication, log_state, rotate_signing_key


def run_outage(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    nodes = [node for node in consortium.nodes.values() if node.party in "ab"]
    if not IS_CONTROL:
        for node in nodes:
            node.stop_process()
    first_epoch = consortium.change_configuration(rotate_signing_key(consortium, "a"), start_in=8, is_installed_by_members=True)
    wait_until(lambda: all(it.get_version() == 2 for it in consortium.processes if it.is_running()), 6, "version 2 at the running processes")
    for node in nodes:
        node.stop_process()
    consortium.sleep_until_epoch(first_epoch)
    time.sleep(30)
    for node in nodes:
        node.start_process()
    result = find_publication(consortium, 45)
    log_state(consortium)
    if not result and "--propose-again" in sys.argv:
        consortium.change_configuration(consortium.get_public_path("a"), "--base-version", "1", is_installed_by_members=True)
        log("results resume after a third version:", bool(find_publication(consortium, 45)))
        log_state(consortium)
    return not result, "results have resumed" if result else "no result for 45 s, although all nodes and gateways run"


run_scenario(run_outage)
