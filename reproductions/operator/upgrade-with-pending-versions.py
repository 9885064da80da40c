"""Upgrades a consortium whose history has a cancelled version, and two pending ones.

SODALIS_OLD_BINARY is release 0.3.0. Gateway m6 misses all these versions. Version 3 must start as planned, and
the recorded version 5 must cancel version 4, which would start two days later.
"""

import os

import consortium_harness
from consortium_harness import log, run_scenario, wait_until

NEW_BINARY, OLD_BINARY = consortium_harness.BINARY, os.environ["SODALIS_OLD_BINARY"]


def run_upgrade(consortium):
    consortium_harness.BINARY = OLD_BINARY
    consortium_harness.MAX_START_SECONDS = 48 * 3600
    consortium.found_consortium()
    consortium.wait_for_publication()
    gateway = consortium.gateways["m6"]
    gateway.stop_process()
    consortium.change_configuration(settings="detection.scan_min_probes = 6", start_in=3600)
    consortium.change_configuration("--base-version", "1", settings="detection.scan_min_probes = 7", start_in=75)
    consortium.change_configuration(settings="detection.scan_min_probes = 8", start_in=48 * 3600)
    wait_until(lambda: all(node.get_version() == 4 for node in consortium.nodes.values()), 20, "version 4 at all nodes")
    for process in consortium.processes:
        process.stop_process()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.start_process()
    first_epoch = consortium.wait_for_publication()["epoch"]
    end_epoch = consortium.sign_version(settings="detection.scan_min_probes = 9") + 3
    outcomes = consortium.describe_epochs(first_epoch, end_epoch, "m6")
    results_path = consortium.exchange / "results.jsonl"
    results_path.write_text(gateway.send_request("/v1/epochs?after=0&limit=1000")[1])
    log(consortium.run_command("m6", "verify", results_path, "--consortium", gateway.directory / "data/consortium.toml").stdout)
    lost = {first_epoch + index: outcome for index, outcome in enumerate(outcomes) if outcome != "published:6"}
    return bool(lost), f"{len(lost)} of {len(outcomes)} epochs from {first_epoch} were not published with 6 members: {lost}"


run_scenario(run_upgrade)
