"""A gateway that is down while a pending key rotation is cancelled refuses the cancellation, although it has no new keys."""

import re
import signal

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_cancellation(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    gateway = consortium.gateways["m6"]
    consortium.run_command("b", "keys", "rotate")
    for index in (1, 2, 3):
        consortium.issue_keys(consortium.nodes[f"b{index}"])
    rotation_epoch = consortium.change_configuration(consortium.get_public_path("b"), start_in=20, is_installed_by_members=True)
    wait_until(lambda: all(process.get_version() == 2 for process in consortium.processes), 10, "version 2 at every process")
    gateway.stop_process(signal.SIGKILL)
    consortium.change_configuration(settings="detection.scan_min_probes = 6\n")
    log(consortium.proposal_text)
    # The control ends the outage before the cancelled version would have started.
    consortium.sleep_until_epoch(rotation_epoch + (-2 if IS_CONTROL else 1))
    gateway.start_process()
    epoch = consortium.get_current_epoch() + 8
    consortium.sleep_until_epoch(epoch + 1)
    is_contributor = "m6" in consortium.find_result(epoch)["contributors"]
    has_result = bool(consortium.find_result(epoch, "m6", timeout=5))
    log("m6 has version", gateway.get_version(), gateway.send_request("/healthz"), set(re.findall("refusing configuration.*", gateway.read_log())))
    return not (is_contributor and has_result), f"8 epochs after its start, m6 contributes: {is_contributor}; it serves the result: {has_result}"


run_scenario(run_cancellation)
