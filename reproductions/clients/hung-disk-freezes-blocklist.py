"""While a gateway's data disk hangs, its blocklist neither adds nor expires entries, and is not marked stale.

The `text` output is on another disk. --control does not freeze the file system.
It needs root, a loop device, mkfs.ext4 and fsfreeze, and runs in its own namespaces.
"""

import shutil
import subprocess
import time

from testbed import (
    IS_CONTROL,
    SetupError,
    enter_namespaces,
    run_scenario,
    start_cluster,
    wait_until,
)

EXPIRY_SECONDS, FAULT_SECONDS = 20, 54


def move_to_image(directory):
    image, saved_directory = directory.with_name("image"), directory.with_name("saved")
    directory.rename(saved_directory)
    directory.mkdir()
    subprocess.run(["truncate", "-s", "256M", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)


def check_blocklist():
    enter_namespaces()
    with start_cluster() as cluster:
        reference, gateway, path = *cluster.gateways[-2:], cluster.directory / "blocklist.txt"
        policy = f"[blocklist]\nenforce = true\nexpiry_seconds = {EXPIRY_SECONDS}\n"
        reference.restart_with_config(policy)
        gateway.stop_process()
        move_to_image(gateway.data_directory)
        try:
            gateway.write_config(f'{policy}[[blocklist.outputs]]\nformat = "text"\npath = "{path}"')
            gateway.start_process()
            cluster.release_scanners(["45.1.0.7"])
            wait_until(gateway.get_entries, 10, "the first listing")
            if not IS_CONTROL:
                subprocess.run(["fsfreeze", "--freeze", gateway.data_directory], check=True)
            for index in range(1, FAULT_SECONDS // cluster.epoch_seconds + 1):
                cluster.wait_for_next_epoch()
                # The gateway's own member sees the scanners too.
                cluster.send_scans([f"45.1.{index}.7"], [*cluster.gateways[:3], gateway])
                if index % 9 == 0:
                    time.sleep(1)
                    expected, blocklist = reference.get_json("/v1/blocklist"), gateway.get_json("/v1/blocklist")
                    routes = set(path.read_text().split())
                    statuses = {name: gateway.send_request(name, timeout=3)[0] for name in ("/v1/epochs/latest", "/v1/epochs/latest?summary=true", "/healthz")}
                    if not (expected and blocklist):
                        raise SetupError("a blocklist is unavailable")
                    expected_prefixes = {entry["prefix"] for entry in expected["entries"]}
                    lag_seconds = (expected["epoch"] - blocklist["epoch"]) * cluster.epoch_seconds
                    print(f"{statuses} (0 is a timeout) lag={lag_seconds} s stale={blocklist['stale']};",
                          f"the output has {len(routes - expected_prefixes)} expired entries, and lacks {len(expected_prefixes - routes)} of {len(expected_prefixes)}")
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", gateway.data_directory], capture_output=True, check=False)
            subprocess.run(["umount", "--lazy", gateway.data_directory], check=False)
        if lag_seconds > 35:
            return f"the list is {lag_seconds} s behind, with stale={blocklist['stale']} and {len(routes - expected_prefixes)} expired entries"


run_scenario(check_blocklist)
