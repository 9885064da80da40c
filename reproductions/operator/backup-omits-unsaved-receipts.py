"""`sodalis backup` on a gateway with a full disk exits with 0, without the receipts that the gateway serves. The control fills no disk."""

import json
import os
import shutil
import subprocess
import sys
import time

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_backup(consortium):
    data = consortium.root / "m6/gateway/data"
    data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data], check=True)
    consortium.found_consortium()
    first_epoch, gateway = consortium.wait_for_publication()["epoch"], consortium.gateways["m6"]
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True, check=False)
    time.sleep(16)
    last_epoch = consortium.wait_for_publication()["epoch"] - 1
    receipts = {epoch: gateway.get_json(f"/v1/submissions/{epoch}") for epoch in range(first_epoch, last_epoch + 1)}
    log("served:", [receipt and receipt["state"] for receipt in receipts.values()])
    output = consortium.run_command("m6", "backup", "--config", gateway.config_path, "--output", "backup", check=False)
    log("backup:", output.returncode, json.dumps(output.stdout + output.stderr))

    gateway.stop_process()
    subprocess.run(["umount", data], check=True)
    shutil.copytree(consortium.root / "m6/backup", data, dirs_exist_ok=True)
    gateway.start_process()
    wait_until(gateway.is_healthy, 30, "health of the restored gateway")
    lost_count = sum(gateway.get_json(f"/v1/submissions/{epoch}") != receipt for epoch, receipt in receipts.items())
    return output.returncode == 0 and lost_count > 0, f"backup exited with {output.returncode}; the restored gateway lacks {lost_count} of {len(receipts)} receipts"


if "SODALIS_TEST_NAMESPACE" not in os.environ:
    os.environ["SODALIS_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_scenario(run_backup)
