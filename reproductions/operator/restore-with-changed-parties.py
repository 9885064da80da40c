"""Restores all groups from before a key rotation and a new member, and then two while the third is lost and replaced."""

import shutil
import signal

from consortium_harness import log, run_scenario


def run_restores(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    gateway = consortium.gateways["m1"]
    for group in "abc":
        consortium.run_command(group, "backup", "--config", consortium.nodes[f"{group}1"].config_path, "--output", "backup")
    consortium.run_command("a", "keys", "rotate")
    for process in consortium.processes:
        if process.party == "a":
            consortium.issue_keys(process)
    new_gateway = consortium.create_member("m7")
    public_paths = map(consortium.get_public_path, ("a", "m7"))
    first_epoch = consortium.change_configuration(*public_paths, is_installed_by_members=True)
    consortium.set_up_gateway(new_gateway)
    new_gateway.start_process()
    consortium.sleep_until_epoch(first_epoch)

    def restore_groups(groups):
        """Stops every node, and starts those of `groups` from the backups."""
        for node in consortium.nodes.values():
            node.stop_process(signal.SIGKILL)
        for node in consortium.nodes.values():
            if node.party in groups:
                shutil.rmtree(node.directory / "data")
                shutil.copytree(consortium.root / node.party / "backup", node.directory / "data")
                node.start_process()

    results = [consortium.wait_for_publication()]
    restore_groups("abc")
    log("three groups are restored")
    results.append(consortium.wait_for_publication())
    log("results have resumed")

    restore_groups("ab")
    successor_nodes = consortium.create_group("d", "c")
    shutil.copy(consortium.root / "a/consortium.toml", consortium.root / "d/consortium.toml")
    consortium.operators["c"] = "d"
    consortium.change_configuration(consortium.get_public_path("d"), "--replace-group", "c", start_in=20, is_installed_by_members=True)
    for node in successor_nodes:
        consortium.set_up_node(node, "c", successor_nodes)
        node.start_process()
    log("two groups are restored, and the third has a successor")
    consortium.wait_for_publication(timeout=90)
    changed_epochs = [result["epoch"] for result in results if gateway.get_json(f"/v1/epochs/{result['epoch']}") != result]
    return bool(changed_epochs), f"results resume; changed epochs: {changed_epochs}"


run_scenario(run_restores)
