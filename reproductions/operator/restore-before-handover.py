"""Restores groups a and b from before a handover of c and a new authority of a, while the successor starts with empty disks."""

import shutil

from consortium_harness import run_scenario
from restore_steps import back_up_groups, find_publication, log_state, start_nodes, stop_nodes


def run_restore(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    back_up_groups(consortium)
    for name in ("c1", "c2", "c3"):
        consortium.nodes.pop(name).stop_process()
    successor_nodes = consortium.create_group("d", "c")
    shutil.copy(consortium.root / "a/consortium.toml", consortium.root / "d/consortium.toml")
    consortium.operators["c"] = "d"
    first_epoch = consortium.change_configuration(consortium.get_public_path("d"), "--replace-group", "c", is_installed_by_members=True)
    for node in successor_nodes:
        consortium.set_up_node(node, "c", successor_nodes)
        node.start_process()
    consortium.nodes["c1"] = consortium.nodes.pop("d1")
    consortium.sleep_until_epoch(first_epoch)
    consortium.wait_for_publication()
    consortium.run_command("a", "keys", "rotate", "--authority")
    first_epoch = consortium.change_configuration(consortium.get_public_path("a"), is_installed_by_members=True)
    for name in ("a1", "a2", "a3"):
        consortium.issue_keys(consortium.nodes[name])
    consortium.sleep_until_epoch(first_epoch)
    result = consortium.wait_for_publication()
    stop_nodes(consortium)
    for node in successor_nodes:
        shutil.rmtree(node.directory / "data")
    start_nodes(consortium, "ab")
    if find_publication(consortium, 60):
        return consortium.gateways["m1"].get_json(f"/v1/epochs/{result['epoch']}") != result, "results have resumed"
    log_state(consortium)
    return True, "no result within 60 s of the restore, although all nodes and gateways run"


run_scenario(run_restore)
