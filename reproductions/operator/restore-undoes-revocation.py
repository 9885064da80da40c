"""All processes restore backups from before group a and member m1 replaced their authorities. Every installed file is current.

The old authority keys are deleted, and the certificates are renewed.
The control makes the backups after the revocation's installation.
"""

import signal
import time

from consortium_harness import IS_CONTROL, log, run_scenario
from restore_steps import back_up_groups, find_publication, log_state, restore_directory
from revocation_steps import drop_old_authority

PARTIES = ("a", "m1")


def run_restore(consortium):
    def back_up_processes():
        back_up_groups(consortium)
        for member, gateway in consortium.gateways.items():
            consortium.run_command(member, "backup", "--config", gateway.config_path, "--output", "backup")

    def renew_certificates():
        for process in consortium.processes:
            if process.party in PARTIES:
                consortium.issue_keys(process)

    consortium.found_consortium()
    consortium.wait_for_publication()
    back_up_processes()
    paths = [consortium.get_public_path(party) for party in PARTIES]
    for party in PARTIES:
        consortium.run_command(party, "keys", "rotate", "--authority")
    consortium.sleep_until_epoch(consortium.change_configuration(*paths, is_installed_by_members=True))
    renew_certificates()
    for path in paths:
        drop_old_authority(path)
    consortium.sleep_until_epoch(consortium.change_configuration(*paths, is_installed_by_members=True))
    for path in paths:
        (path.parent / "authority-1.key").unlink()
    renew_certificates()
    consortium.wait_for_publication()
    if IS_CONTROL:
        back_up_processes()
    for process in consortium.processes:
        process.stop_process(signal.SIGKILL)
    for process in consortium.processes:
        restore_directory(process)
        process.start_process()
    time.sleep(45)
    result = find_publication(consortium, 20)
    log_state(consortium)
    exited = [process.name for process in consortium.processes if not process.is_running()]
    log(consortium.describe_epochs(consortium.get_current_epoch() - 40, consortium.get_current_epoch() - 12, "m2", 1))
    return not result, f"results have resumed: {bool(result)}; exited processes: {exited}"


run_scenario(run_restore)
