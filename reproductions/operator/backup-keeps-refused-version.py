"""A backup that ran while its gateway had a version that the nodes then refused can no longer be extended.

The member installs the version in time, and the operators copy it too late. The control takes the first backup before the installation.
"""

import subprocess

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_backups(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    gateway = consortium.gateways["m1"]
    arguments = ("backup", "--config", gateway.config_path, "--output", "backup")
    consortium.run_command("m1", *arguments)
    first_epoch = consortium.sign_version(settings="detection.scan_min_probes = 6\n", start_in=6)
    consortium.distribute_to_members(["m1"])
    wait_until(lambda: gateway.get_version() == 2, 5, "version 2 at the gateway")
    if not IS_CONTROL:
        consortium.run_command("m1", *arguments)
    consortium.sleep_until_epoch(first_epoch)
    consortium.distribute_to_nodes()
    wait_until(lambda: gateway.get_version() == 1, 40, "withdrawal of version 2")
    consortium.wait_for_publication()
    log("the gateway has withdrawn version 2, and contributes again")
    try:
        output = consortium.run_command("m1", *arguments, check=False)
    except subprocess.TimeoutExpired:
        return True, "backup does not end"
    return output.returncode != 0, f"backup exits with {output.returncode}: {output.stderr[-400:]}"


run_scenario(run_backups)
