"""A process that loses its disk falls back to its outdated consortium.toml, with which it cannot refill."""

import shutil
import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until


def run_disk_loss(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    group_a = [consortium.nodes[f"a{index}"] for index in (1, 2, 3)]
    node, gateway = group_a[2], consortium.gateways["m6"]

    # Version 2 adds group a's authority. Nobody installs it.
    consortium.run_command("a", "keys", "rotate", "--authority")
    first_epoch = consortium.sign_version(consortium.get_public_path("a"), start_in=7)
    consortium.sleep_until_epoch(first_epoch)
    for renewed_node in group_a:
        consortium.issue_keys(renewed_node)
        renewed_node.restart_process()
        wait_until(renewed_node.is_healthy, 30, f"health of {renewed_node.name} with its renewed certificate")

    consortium.wait_for_publication()

    for process in (node, gateway):
        process.stop_process()
        if IS_CONTROL:
            shutil.copy(consortium.exchange / "consortium.toml", process.directory / "consortium.toml")
        shutil.rmtree(process.directory / "data")
        process.start_process()
    time.sleep(1)
    poll_until(lambda: node.is_healthy() and gateway.is_healthy(), 15)
    log("a3:", node.read_log_tail())
    log("m6:", gateway.send_request("/healthz"))
    is_node_healthy, is_gateway_healthy = node.is_healthy(), gateway.is_healthy()
    return not (is_node_healthy and is_gateway_healthy), f"the node has refilled: {is_node_healthy}; the gateway has refilled: {is_gateway_healthy}"


run_scenario(run_disk_loss)
