"""Restored groups take entries without findings from a gateway with a full disk, and then ignore the other gateways' findings.

The other gateways are paused for PAUSE_SECONDS after the restore, which decides the race between the uploads. The control fills no disk.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until

PAUSE_SECONDS = float(os.environ.get("PAUSE_SECONDS", "2.5"))


def list_published_epochs(gateway):
    status, body = gateway.send_request("/v1/epochs?after=0")
    results = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    return {result["epoch"] for result in results if result["status"] == "published"}


def run_restore(consortium):
    full_gateway_data = consortium.root / "m7/gateway/data"
    full_gateway_data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", full_gateway_data], check=True)
    consortium.found_consortium(7)
    consortium.wait_for_publication()
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={full_gateway_data}/filler", "bs=4k"], capture_output=True, check=False)
    time.sleep(4)
    for group in "abc":
        consortium.run_command(group, "backup", "--config", consortium.nodes[f"{group}1"].config_path, "--output", "backup")
    time.sleep(36)

    nodes, intact_gateways = consortium.nodes.values(), list(consortium.gateways.values())[:6]
    for node in nodes:
        node.stop_process(signal.SIGKILL)
    expected_epochs = list_published_epochs(intact_gateways[0])
    for node in nodes:
        shutil.rmtree(node.directory / "data")
        shutil.copytree(consortium.root / node.party / "backup", node.directory / "data")
    for gateway in intact_gateways if PAUSE_SECONDS else []:
        gateway.child.send_signal(signal.SIGSTOP)
    for node in nodes:
        node.start_process()
    time.sleep(PAUSE_SECONDS)
    for gateway in intact_gateways:
        gateway.child.send_signal(signal.SIGCONT)
    consortium.wait_for_publication(5)
    log("uploaded:", [member for member, gateway in consortium.gateways.items() if "the groups had lost" in gateway.read_log()])
    (full_gateway_data / "filler").unlink(missing_ok=True)

    refilled_gateway = intact_gateways[5]
    refilled_gateway.stop_process()
    shutil.rmtree(refilled_gateway.directory / "data")
    refilled_gateway.start_process()
    wait_until(refilled_gateway.is_healthy, 40, "health of m6")
    # The gateway whose disk was full backfills 5 s after the restore.
    poll_until(lambda: all(expected_epochs <= list_published_epochs(consortium.gateways[member]) for member in ("m6", "m7")), 20)
    log("backup:", consortium.run_command("a", "backup", "--config", consortium.nodes["a1"].config_path, "--output", "backup").stdout)
    missing = {member: len(expected_epochs - list_published_epochs(consortium.gateways[member])) for member in ("m1", "m6", "m7")}
    subprocess.run(["umount", "--lazy", full_gateway_data], check=True)
    return any(missing.values()), f"of {len(expected_epochs)} published epochs, these gateways lack: {missing}"


if "SODALIS_TEST_NAMESPACE" not in os.environ:
    os.environ["SODALIS_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_scenario(run_restore)
