"""`gateway --withdraw` leaves the routes if a prefix list file has a typo, also with the unit's copy of the configuration.

--control appends a valid line to the file.
"""

import re
import shutil
import subprocess

from testbed import BINARY, IS_CONTROL, run_scenario, start_cluster, wait_until

SCANNER = "45.1.1.7"


def check_withdrawal():
    with start_cluster() as cluster:
        gateway = cluster.gateways[-1]
        list_path, output_path = cluster.directory / "prefixes.txt", cluster.directory / "bird.conf"
        list_path.write_text("\n".join([*gateway.description["address_space"], ""]))
        gateway.original_config = re.sub(
            r"(?ms)^address_space = \[.*?\]", f'address_space = {{ file = "{list_path}" }}', gateway.original_config)
        gateway.restart_with_config(
            f'[blocklist]\nenforce = true\n[[blocklist.outputs]]\nformat = "bird"\npath = "{output_path}"')
        # ExecStartPre of deploy/sodalis@.service.
        saved_config_path = shutil.copy(gateway.config_path, cluster.directory / "saved-gateway.toml")
        cluster.release_scanners([SCANNER])
        wait_until(lambda: output_path.exists() and SCANNER in output_path.read_text(), 10, "the route")

        with list_path.open("a") as list_file:
            list_file.write("45.200.0.0/22\n" if IS_CONTROL else "45.200.0/22\n")
        gateway.stop_process()
        # ExecStopPost.
        for config_path in (saved_config_path, gateway.config_path):
            process = subprocess.run([BINARY, "gateway", "--withdraw", "--config", config_path], check=False, capture_output=True, text=True)
            print("withdraw:", process.returncode, process.stderr.strip())
        if SCANNER in output_path.read_text():
            gateway.start_process()
            return f"the blackhole route remains, and the next start exits with {gateway.child.wait(10)}"


run_scenario(check_withdrawal)
