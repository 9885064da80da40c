"""All groups lose their disks while their installed file ends in a version that they refused as too late. Every gateway keeps running.

The control's installed file lacks that version. With --backup, the groups restore a backup that an administration machine took
from the installed file while the version was pending. --propose-again also tries a replacement version.
"""

import json
import shutil
import sys

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until
from restore_steps import find_publication, log_state, start_nodes, stop_nodes

HAS_BACKUP = "--backup" in sys.argv


def read_results(gateway):
    status, body = gateway.send_request("/v1/epochs?after=0")
    return {it["epoch"]: (it["status"], it["hash"][:8]) for it in map(json.loads, body.splitlines())} if status == 200 else {}


def back_up_without_data_directory(consortium, group):
    directory = consortium.root / group / "administration"
    shutil.copytree(consortium.nodes[f"{group}1"].directory, directory, ignore=shutil.ignore_patterns("data"))
    if not IS_CONTROL:
        shutil.copy(consortium.root / group / "consortium.toml", directory)
    consortium.run_command(group, "backup", "--config", directory / "aggregator.toml", "--output", "backup")


def run_disk_loss(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    first_epoch = consortium.sign_version(settings="detection.scan_min_probes = 6\n", start_in=4)
    for group in "abc" if HAS_BACKUP else "":
        back_up_without_data_directory(consortium, group)
    consortium.sleep_until_epoch(first_epoch)
    if not IS_CONTROL:
        consortium.distribute_to_nodes()
        wait_until(lambda: all(it.get_metric("sodalis_refused_configuration_version") == 2 for it in consortium.nodes.values()), 10, "refusal of version 2")
    consortium.wait_for_publication()
    stop_nodes(consortium)
    expected_results = read_results(consortium.gateways["m1"])
    if not HAS_BACKUP:
        for node in consortium.nodes.values():
            shutil.rmtree(node.directory / "data")
    start_nodes(consortium, "abc" if HAS_BACKUP else "")
    has_resumed = bool(find_publication(consortium, 60))
    log_state(consortium)
    if not has_resumed and "--propose-again" in sys.argv:
        consortium.change_configuration("--base-version", "1", is_installed_by_members=True)
        log("results resume after a third version:", bool(find_publication(consortium, 30)))
    # A gateway with an empty data directory shows the groups' ledger.
    gateway = consortium.gateways["m6"]
    gateway.stop_process()
    shutil.rmtree(gateway.directory / "data")
    gateway.start_process()
    results = wait_until(lambda: read_results(gateway) or HAS_BACKUP and {None: None}, 20, "results at the refilled gateway")
    changes = {epoch: (old, results[epoch]) for epoch, old in expected_results.items() if results.get(epoch, old) != old}
    log("epochs with a second result:", changes)
    return bool(changes) or not has_resumed, f"{len(changes)} of {len(expected_results)} epochs have a second result; results resume at m1: {has_resumed}"


run_scenario(run_disk_loss)
