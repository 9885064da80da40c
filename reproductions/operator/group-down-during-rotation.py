"""A group that is down while another rotates its signing key and its authority never takes that version."""

import re
import signal

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until


def run_rotation(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    group_a, group_c = ([consortium.nodes[f"{group}{index}"] for index in (1, 2, 3)] for group in "ac")
    for node in group_c:
        node.stop_process(signal.SIGKILL)
    consortium.run_command("a", "keys", "rotate")
    if not IS_CONTROL:
        consortium.run_command("a", "keys", "rotate", "--authority")
    for node in group_a:
        consortium.issue_keys(node)
    first_epoch = consortium.change_configuration(consortium.get_public_path("a"), is_installed_by_members=True)
    consortium.sleep_until_epoch(first_epoch + 1)
    for node in group_a:
        node.restart_process()
        wait_until(node.is_healthy, 30, f"health of {node.name} with its renewed certificate")
    consortium.find_result(first_epoch + 3, timeout=40)
    for node in group_c:
        node.start_process()
    start_epoch = consortium.get_current_epoch()
    log("group c is running again, with version 2 in its consortium.toml")

    def find_publication():
        result = consortium.gateways["m1"].get_json("/v1/epochs/latest")
        return result and result["epoch"] > start_epoch and result["status"] == "published"

    has_resumed = bool(poll_until(find_publication, 75))
    log("versions:", {name: node.get_version() for name, node in consortium.nodes.items()})
    log("health:", {name: node.is_healthy() for name, node in consortium.nodes.items()})
    for refusal in sorted(set(re.findall("refusing configuration.*", group_c[0].read_log()))):
        log("c1:", refusal)
    return not has_resumed, f"an epoch is published within 75 s of group c's return: {has_resumed}"


run_scenario(run_rotation)
