"""The backup and restore of whole groups, as docs/operating/deployment.md describes them."""

import shutil
import signal

from consortium_harness import SetupError, log


def back_up_groups(consortium):
    for group in "abc":
        consortium.run_command(group, "backup", "--config", consortium.nodes[f"{group}1"].config_path, "--output", "backup")


def stop_nodes(consortium):
    for node in consortium.nodes.values():
        node.stop_process(signal.SIGKILL)


def restore_directory(process):
    shutil.rmtree(process.directory / "data")
    shutil.copytree(process.directory.parent / "backup", process.directory / "data")


def start_nodes(consortium, restored_groups):
    """Starts all nodes, those of `restored_groups` from their backups."""
    for node in consortium.nodes.values():
        if node.party in restored_groups:
            restore_directory(node)
    for node in consortium.nodes.values():
        node.start_process()


def rotate_signing_key(consortium, party):
    consortium.run_command(party, "keys", "rotate")
    for process in consortium.processes:
        if process.party == party:
            consortium.issue_keys(process)
    return consortium.get_public_path(party)


def find_publication(consortium, timeout, contributor_count=None):
    try:
        return consortium.wait_for_publication(contributor_count, timeout)
    except SetupError:
        return None


def log_state(consortium):
    output = consortium.run_command("m1", "status", "--config", consortium.gateways["m1"].config_path, check=False)
    log(output.stdout, output.stderr)
    for process in (consortium.nodes["a1"], consortium.nodes["c1"], consortium.gateways["m1"]):
        warnings = dict.fromkeys(line[28:330] for line in process.read_log().splitlines() if "WARN" in line or "ERROR" in line)
        log(process.party, process.name, "version", process.get_version(), process.send_request("/healthz"), *list(warnings)[-4:], "")
