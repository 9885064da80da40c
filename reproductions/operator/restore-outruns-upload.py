"""Three restored groups sign published epochs again, because the running gateways' upload takes over 6 s or its one recipient fails.

TRIGGER=slow delays each fsync of the restored nodes by FSYNC_MS, and needs strace. TRIGGER=full fills the disk of c3.
EPOCH_COUNT epochs lie between the backup and the restore. The control has fast disks with free space.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from consortium_harness import BINARY, IS_CONTROL, log, poll_until, run_scenario, wait_until

TRIGGER = None if IS_CONTROL else os.environ.get("TRIGGER", "slow")
FSYNC_MS, EPOCH_COUNT = int(os.environ.get("FSYNC_MS", "50")), int(os.environ.get("EPOCH_COUNT", "90"))


def read_results(gateway):
    status, body = gateway.send_request("/v1/epochs?after=0&summary=true")
    results = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    return {result["epoch"]: result for result in results}


def start_with_slow_disk(node):
    # With -D the node remains the child of this script.
    prefix = ["strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_exit={FSYNC_MS}ms"]
    with (node.directory / "log").open("ab") as log_file:
        node.child = subprocess.Popen([*prefix, BINARY, "aggregator", "--config", node.config_path], stdout=log_file, stderr=log_file)


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    for group in "abc":
        consortium.run_command(group, "backup", "--config", consortium.nodes[f"{group}1"].config_path, "--output", "backup")
        consortium.wait_for_publication()
    time.sleep(EPOCH_COUNT * consortium.epoch_seconds)

    gateway, nodes, full_node = consortium.gateways["m1"], consortium.nodes.values(), consortium.nodes["c3"]
    for node in nodes:
        node.stop_process(signal.SIGKILL)
    results = read_results(gateway)
    for node in nodes:
        data = node.directory / "data"
        shutil.rmtree(data)
        data.mkdir()
        if TRIGGER == "full" and node is full_node:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", data], check=True)
        shutil.copytree(consortium.root / node.party / "backup", data, dirs_exist_ok=True)
    if TRIGGER == "full":
        full_node.start_process()
        wait_until(lambda: full_node.send_request("/healthz")[0], 10, "HTTP port of c3")
        subprocess.run(["dd", "if=/dev/zero", f"of={full_node.directory}/data/filler", "bs=4k"], capture_output=True, check=False)
    for node in reversed(nodes):
        if TRIGGER == "slow":
            start_with_slow_disk(node)
        elif not node.is_running():
            node.start_process()
    restore_epoch = consortium.get_current_epoch()
    log("all groups are restored")

    def find_publication():
        result = gateway.get_json("/v1/epochs/latest")
        return result and result["epoch"] > restore_epoch and result["status"] == "published"

    poll_until(find_publication, 20)
    (full_node.directory / "data/filler").unlink(missing_ok=True)
    has_resumed = bool(poll_until(find_publication, 20))
    log("health:", {name: node.is_healthy() for name, node in consortium.nodes.items()})
    log("m1:", gateway.send_request("/healthz"))
    log("uploads:", [line[11:] for it in consortium.gateways.values() for line in it.read_log().splitlines() if "the groups had lost" in line][:2])

    refilled_gateway = consortium.gateways["m6"]
    refilled_gateway.stop_process()
    shutil.rmtree(refilled_gateway.directory / "data")
    refilled_gateway.start_process()
    poll_until(lambda: max(results) in read_results(refilled_gateway), 15)
    conflicts = [
        (results[epoch]["status"], result["status"])
        for epoch, result in read_results(refilled_gateway).items()
        if epoch in results and results[epoch]["hash"] != result["hash"]
    ]
    if TRIGGER == "full":
        subprocess.run(["umount", "--lazy", full_node.directory / "data"], check=True)
    return bool(conflicts) or not has_resumed, f"results resume within 40 s: {has_resumed}; {len(conflicts)} epochs have two results (m1, refilled m6): {set(conflicts)}"


if "SODALIS_TEST_NAMESPACE" not in os.environ:
    os.environ["SODALIS_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_scenario(run_restore, epoch_seconds=1)
