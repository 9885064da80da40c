"""A handover that starts in an hour stops all results at a member that has not installed it yet, with `/healthz` 200."""

import re
import shutil
import signal

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_handover(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    for index in (1, 2, 3):
        consortium.nodes[f"c{index}"].stop_process(signal.SIGKILL)
    successor_nodes = consortium.create_group("d", "c")
    shutil.copy(consortium.root / "a/consortium.toml", consortium.root / "d/consortium.toml")
    consortium.operators["c"] = "d"
    consortium.change_configuration(consortium.get_public_path("d"), "--replace-group", "c", start_in=3600)
    consortium.distribute_to_members(["m1", "m2", "m3", "m4", "m5"])
    if not IS_CONTROL:
        for node in successor_nodes:
            consortium.set_up_node(node, "c", successor_nodes)
            node.start_process()
        wait_until(successor_nodes[0].is_healthy, 30, "health of the successor")
    epoch = consortium.get_current_epoch() + 1
    consortium.sleep_until_epoch(epoch + 1)
    has_result = bool(consortium.find_result(epoch, "m6", timeout=35))
    result = wait_until(lambda: consortium.gateways["m1"].get_json(f"/v1/epochs/{epoch}"), 5, "result at m1")
    gateway = consortium.gateways["m6"]
    log(f"m1 has epoch {epoch} as {result['status']} ({result['reason']}); m6's /healthz:", gateway.send_request("/healthz"))
    log("m6:", set(re.findall("the signature of .*", gateway.read_log())))
    return not has_result, f"m6 has the result 35 s after the close: {has_result}"


run_scenario(run_handover)
