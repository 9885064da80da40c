"""Restored groups never get the results that only the gateways retain, if the intact group has a shorter retention.

The control gives group c the default retention.
"""

import json
import shutil
import signal
import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until


def list_epochs(gateway):
    status, body = gateway.send_request("/v1/epochs?after=0")
    return {json.loads(line)["epoch"] for line in body.splitlines()} if status == 200 else set()


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    for group in "ab":
        consortium.run_command(group, "backup", "--config", consortium.nodes[f"{group}1"].config_path, "--output", "backup")
    time.sleep(72)
    # A node deletes expired results at its start, and then once a minute.
    intact_nodes = [node for node in consortium.nodes.values() if node.party == "c"]
    for node in intact_nodes:
        consortium.write_node_config(node, "c", intact_nodes, "" if IS_CONTROL else 'retention = "1m"')
        node.restart_process()
        wait_until(node.is_healthy, 30, f"health of {node.name}")
    consortium.wait_for_publication()

    nodes = [node for node in consortium.nodes.values() if node.party != "c"]
    for node in nodes:
        node.stop_process(signal.SIGKILL)
    expected_epochs = list_epochs(consortium.gateways["m1"])
    for node in nodes:
        shutil.rmtree(node.directory / "data")
        shutil.copytree(consortium.root / node.party / "backup", node.directory / "data")
        node.start_process()
    consortium.wait_for_publication()

    refilled_gateway = consortium.gateways["m6"]
    refilled_gateway.stop_process()
    shutil.rmtree(refilled_gateway.directory / "data")
    refilled_gateway.start_process()
    wait_until(refilled_gateway.is_healthy, 40, "health of m6")
    poll_until(lambda: expected_epochs <= list_epochs(refilled_gateway), 10)
    log("backup:", consortium.run_command("a", "backup", "--config", nodes[0].config_path, "--output", "backup").stdout)
    missing = {member: len(expected_epochs - list_epochs(consortium.gateways[member])) for member in ("m1", "m6")}
    return any(missing.values()), f"of {len(expected_epochs)} results, these gateways lack: {missing}"


run_scenario(run_restore, epoch_seconds=1)
