"""Removes a member, admits it again with the same public file, and starts its gateway on the old disk.

The control admits the member with a new authority.
"""

import time

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until
from restore_steps import find_publication


def run_readmission(consortium):
    consortium.found_consortium(7)
    consortium.wait_for_publication()
    gateway = consortium.gateways["m7"]
    first_epoch = consortium.change_configuration("--remove", "m7")
    wait_until(lambda: gateway.get_version() == 2, 10, "version 2 at m7")
    consortium.sleep_until_epoch(first_epoch)
    gateway.stop_process()
    # A removed authority is trusted for 60 s more.
    time.sleep(58)
    if IS_CONTROL:
        consortium.run_command("m7", "keys", "rotate", "--authority")
        consortium.issue_keys(gateway)
    consortium.sleep_until_epoch(consortium.change_configuration(consortium.get_public_path("m7"), is_installed_by_members=True))
    output = consortium.run_command("m7", "config", "check", gateway.config_path, check=False)
    log("config check exits with", output.returncode, output.stderr)
    for _ in range(3):
        if not gateway.is_running():
            gateway.start_process()
        time.sleep(1)
    if not gateway.is_running():
        return True, f"the gateway exits at each start: {gateway.read_log_tail()}"
    return (False, "m7 contributes again") if find_publication(consortium, 20) else (True, f"m7 does not contribute: {gateway.read_log_tail(3)}")


run_scenario(run_readmission)
