"""The last signer completes an abandoned proposal, and gives it to its own nodes while another operator installs the second.

With --control both install the second.
"""

import re
import shutil
import signal

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def create_history(consortium, name, setting, *options):
    """Proposes, signs and assembles a version. Returns its proposal, history and first epoch."""
    proposal, settings = consortium.exchange / f"{name}.toml", consortium.exchange / "settings.toml"
    settings.write_text(setting)
    output = consortium.run_command("a", "consortium", "propose", "--settings", settings, "--start-in", "20s", *options, "--output", proposal).stdout
    signatures = [proposal.with_suffix(f".{group}.signature") for group in "abc"]
    for group, signature in zip("abc", signatures):
        consortium.run_command(group, "consortium", "sign", proposal, "--output", signature)
    consortium.run_command("c", "consortium", "assemble", proposal, *signatures, "--output", proposal.with_suffix(".history"))
    return proposal, proposal.with_suffix(".history"), int(re.search(r"from epoch (\d+)", output).group(1))


def run_fork(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    first_proposal, first_history, _ = create_history(consortium, "first", "detection.scan_min_probes = 6")
    _, second_history, first_epoch = create_history(consortium, "second", "detection.scan_min_probes = 7", "--abandon", first_proposal)

    for node in consortium.nodes.values():
        node.stop_process(signal.SIGKILL)
    for node in consortium.nodes.values():
        if node.party != "b":
            shutil.copy(first_history if node.party == "c" and not IS_CONTROL else second_history, node.directory / "consortium.toml")
    for groups in ("c", "ab"):
        nodes = [node for node in consortium.nodes.values() if node.party in groups]
        for node in nodes:
            node.start_process()
        wait_until(lambda started=nodes: all((node.get_version() or 0) >= 2 for node in started), 15, f"a new version in groups {groups}")
        if groups == "c":
            for node in nodes:
                node.child.send_signal(signal.SIGSTOP)
    for node in consortium.nodes.values():
        node.child.send_signal(signal.SIGCONT)
    outcomes = consortium.describe_epochs(first_epoch + 1, first_epoch + 4)
    log(consortium.run_command("a", "status", "--config", consortium.nodes["a1"].config_path, check=False).stdout.strip())
    # Only some copies have the signatures of the abandoned version.
    processes = [*consortium.nodes.values(), *consortium.gateways.values()]
    texts = [(process.directory / "data/consortium.toml").read_text() for process in processes]
    chain_count = len({tuple(re.findall(r"^(?:previous_hash|scan_min_probes) = .*", text, re.MULTILINE)) for text in texts})
    has_bug = chain_count > 1 or set(outcomes) != {"published:6"}
    return has_bug, f"the processes store {chain_count} different histories; epochs of the second version: {outcomes}"


run_scenario(run_fork, epoch_seconds=4)
