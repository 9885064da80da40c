"""An abandoned proposal is completed and starts, so its replacement is refused. A gateway and a node with that file then lose their disks.

With --control the replacement is proposed from the completed history, so its file has all signatures.
"""

import re
import shutil

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario


def run_lockout(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    installed, old_history = consortium.root / "a/consortium.toml", consortium.exchange / "old.toml"
    first_proposal = consortium.exchange / "first.toml"
    shutil.copy(installed, old_history)
    first_epoch = consortium.change_configuration(settings="detection.scan_min_probes = 6")
    shutil.copy(consortium.exchange / "proposal.toml", first_proposal)
    consortium.sleep_until_epoch(first_epoch + 1)
    if not IS_CONTROL:
        for group in "abc":
            shutil.copy(old_history, consortium.root / group / "consortium.toml")
    options = ["--base-version", 1] if IS_CONTROL else ["--abandon", first_proposal]
    consortium.sign_version(*options, settings="detection.scan_min_probes = 7", start_in=3600)
    consortium.distribute_to_nodes()
    consortium.distribute_to_members()
    consortium.wait_for_publication()

    processes = [consortium.gateways["m2"], consortium.nodes["b2"]]
    for process in processes:
        process.stop_process()
        shutil.rmtree(process.directory / "data")
        process.start_process()
    poll_until(lambda: all(process.is_healthy() and process.get_version() == 2 for process in processes), 30)
    states = {process.name: (process.is_healthy(), process.get_version()) for process in processes}
    for process in processes:
        log(re.sub(r"\s+", " ", process.read_log_tail(2))[:500])
    return set(states.values()) != {(True, 2)}, f"health and version after 30 s at most: {states}"


run_scenario(run_lockout)
