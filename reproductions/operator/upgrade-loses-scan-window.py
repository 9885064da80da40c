"""Slow scanners send some of their 5 probes before an upgrade, and the rest afterwards.

SODALIS_OLD_BINARY is the old release. With --control, that release is restarted instead.
"""

import os

import consortium_harness
from consortium_harness import IS_CONTROL, list_hosts, log, run_scenario

OLD_BINARY = os.environ["SODALIS_OLD_BINARY"]
NEW_BINARY = OLD_BINARY if IS_CONTROL else consortium_harness.BINARY


def run_upgrade(consortium):
    def send_probes(source, probe_count, first_index):
        for member in ("m1", "m2", "m3"):
            consortium.send_probes(member, source, probe_count, first_index)

    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium()
    consortium.wait_for_publication()
    sources = {count: f"45.{count + 1}.1.1" for count in range(5)}
    consortium.sleep_until_epoch(epoch := consortium.get_current_epoch() + 1, 0.5)
    for count, source in sources.items():
        send_probes(source, count, 1)
    consortium.sleep_until_epoch(epoch + 3, 0.6)
    for process in consortium.processes:
        process.child.terminate()
    for process in consortium.processes:
        process.child.wait()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.start_process()
    consortium.wait_for_publication()
    consortium.sleep_until_epoch(epoch := consortium.get_current_epoch() + 1, 0.5)
    for count, source in sources.items():
        send_probes(source, 5 - count, 1 + count)
    result = consortium.find_result(epoch)
    log("window gaps:", result.get("window_gap_contributors"))
    missed_counts = [count for count, source in sources.items() if source not in list_hosts(result)]
    return bool(missed_counts), f"missed scanners, by their probes before the stop: {missed_counts}"


run_scenario(run_upgrade)
