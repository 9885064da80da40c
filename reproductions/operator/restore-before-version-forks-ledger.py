"""Groups restored from a backup that precedes a configuration version sign published epochs again.

GROUP_COUNT is the number of restored groups. The control makes the backup after the version's start.
"""

import json
import os
import shutil
import signal

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario

GROUP_COUNT = int(os.environ.get("GROUP_COUNT", "2"))


def read_results(gateway):
    status, body = gateway.send_request("/v1/epochs?after=0")
    results = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    return {result["epoch"]: result for result in results}


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    groups, gateway = "abc"[:GROUP_COUNT], consortium.gateways["m1"]

    def run_backups():
        for group in groups:
            config_path = consortium.nodes[f"{group}1"].config_path
            consortium.run_command(group, "backup", "--config", config_path, "--output", "backup")

    run_backups()
    first_epoch = consortium.change_configuration(settings="detection.scan_min_probes = 6\n", is_installed_by_members=True)
    consortium.sleep_until_epoch(first_epoch)
    consortium.wait_for_publication()
    if IS_CONTROL:
        run_backups()
    # The backup must be older than the vote deadline of 20 s.
    consortium.sleep_until_epoch(first_epoch + 14)
    consortium.wait_for_publication()

    nodes = [node for node in consortium.nodes.values() if node.party in groups]
    for node in nodes:
        node.stop_process(signal.SIGKILL)
    results = read_results(gateway)
    for node in nodes:
        shutil.rmtree(node.directory / "data")
        shutil.copytree(consortium.root / node.party / "backup", node.directory / "data")
        node.start_process()
    restore_epoch = consortium.get_current_epoch()
    log(f"groups {groups} are restored, with version 2 in every installed consortium.toml")

    def find_publication():
        result = gateway.get_json("/v1/epochs/latest")
        return result and result["epoch"] > restore_epoch and result["status"] == "published"

    has_resumed = bool(poll_until(find_publication, 60))
    log("versions:", {name: node.get_version() for name, node in consortium.nodes.items()})
    log("health:", {name: node.is_healthy() for name, node in consortium.nodes.items()})
    log("m1:", gateway.send_request("/healthz"))
    log("a1:", nodes[0].read_log_tail(4))

    refilled_gateway = consortium.gateways["m6"]
    refilled_gateway.stop_process()
    shutil.rmtree(refilled_gateway.directory / "data")
    refilled_gateway.start_process()
    poll_until(lambda: max(results) in read_results(refilled_gateway), 15)
    conflicts = [
        (epoch, results[epoch]["status"], result["status"])
        for epoch, result in read_results(refilled_gateway).items()
        if epoch in results and results[epoch]["hash"] != result["hash"]
    ]
    return bool(conflicts) or not has_resumed, f"results resume within 60 s: {has_resumed}; epochs with two results (m1, refilled m6): {conflicts}"


run_scenario(run_restore)
