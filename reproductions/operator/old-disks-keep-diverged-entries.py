"""Group a and the gateways start from old disks, group c restores a backup, and group b, with the newest results, returns later.

Group a signs failures of those epochs meanwhile. Results must resume after it has adopted b's entries. The control starts b with the others.
"""

import shutil
import signal
import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario
from restore_steps import back_up_groups, log_state, restore_directory


def run_rollback(consortium):
    consortium.found_consortium(6)
    consortium.wait_for_publication()
    back_up_groups(consortium)
    rolled_back = [process for process in consortium.processes if process.party not in ("b", "c")]
    for process in rolled_back:
        process.child.send_signal(signal.SIGSTOP)
    for process in rolled_back:
        shutil.copytree(process.directory / "data", process.directory / "old")
    for process in rolled_back:
        process.child.send_signal(signal.SIGCONT)
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 1)
    result = consortium.wait_for_publication()
    for process in consortium.processes:
        process.stop_process(signal.SIGKILL)
    for process in rolled_back:
        shutil.rmtree(process.directory / "data")
        (process.directory / "old").rename(process.directory / "data")
    delayed = [process for process in consortium.processes if process.party == "b" and not IS_CONTROL]
    for process in consortium.processes:
        if process.party == "c":
            restore_directory(process)
        if process not in delayed:
            process.start_process()
    time.sleep(30)
    for process in delayed:
        process.start_process()
    log("all groups run")
    gateway, return_epoch = consortium.gateways["m1"], consortium.get_current_epoch()
    has_continued = poll_until(lambda: (it := gateway.get_json("/v1/epochs/latest")) and it["epoch"] >= return_epoch and it["status"] == "published", 45)
    if not has_continued:
        log_state(consortium)
    latest, retained = gateway.get_json("/v1/epochs/latest"), gateway.get_json(f"/v1/epochs/{result['epoch']}")
    is_retained = bool(retained) and retained["hash"] == result["hash"]
    verdict = f"the latest epoch is {latest['status']} and {consortium.get_current_epoch() - latest['epoch']} epochs old; b's last result is retained: {is_retained}"
    return not (has_continued and is_retained), verdict


run_scenario(run_rollback, 4)
