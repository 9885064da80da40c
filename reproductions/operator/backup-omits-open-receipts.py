"""A gateway stops after it has shown an acknowledged submission whose epoch waits for a straggler. Its backup is then restored.

The control stops it after that epoch's result.
"""

import signal

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until
from restore_steps import restore_directory


def run_restore(consortium):
    consortium.found_consortium(7)
    consortium.wait_for_publication()
    gateway, straggler = consortium.gateways["m1"], consortium.gateways["m7"]
    consortium.sleep_until_epoch(epoch := consortium.get_current_epoch() + 1, 0.8)
    straggler.child.send_signal(signal.SIGSTOP)
    path = f"/v1/submissions/{epoch}"
    record = wait_until(lambda: (it := gateway.get_json(path)) and it["state"] == "acknowledged" and it, 10, "acknowledgement")
    log("before:", record["state"], len(record["receipts"]), "receipts, inclusion", record["inclusion"])
    if IS_CONTROL:
        wait_until(lambda: gateway.get_json(path)["inclusion"], 10, "inclusion")
    gateway.stop_process()
    straggler.child.send_signal(signal.SIGCONT)
    result = wait_until(lambda: consortium.gateways["m2"].get_json(f"/v1/epochs/{epoch}"), 20, "result")
    log("the epoch is", result["status"], "with", result["contributors"])
    log(consortium.run_command("m1", "backup", "--config", gateway.config_path, "--output", "backup").stdout)
    restore_directory(gateway)
    gateway.start_process()
    wait_until(gateway.is_healthy, 20, "health")
    restored = poll_until(lambda: gateway.get_json(path), 6)
    return not restored or restored["receipts"] != record["receipts"], f"after the restore: {str(gateway.send_request(path))[:200]}"


run_scenario(run_restore, epoch_seconds=4)
