"""A successor at the address of the dead voter that it replaces makes that voter count as live."""

import signal

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_replacement(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    voters = [consortium.nodes[f"a{index}"] for index in (1, 2, 3)]
    dead_node, survivor = voters[0], voters[1]
    dead_node.stop_process(signal.SIGKILL)
    consortium.wait_for_publication()
    successor = consortium.nodes["a4"] = consortium.create_process("aggregator", "a", "a4")
    if not IS_CONTROL:
        successor.address = dead_node.address
    consortium.set_up_node(successor, "a", voters)
    consortium.run_command("a", "config", "check", successor.config_path)
    successor.start_process()
    wait_until(successor.is_healthy, 20, "healthy successor")
    first_epoch = consortium.get_current_epoch() + 1
    outcomes = consortium.describe_epochs(first_epoch, first_epoch + 5)
    log("after a4 was added:", outcomes)
    listing = consortium.run_command("a", "group", "list", "--config", survivor.config_path).stdout
    log("group list:\n" + listing)
    log("status:\n" + consortium.run_command("a", "status", "--config", survivor.config_path, check=False).stdout)
    log("health:", {name: node.is_healthy() for name, node in consortium.nodes.items() if node.is_running()})
    is_listed_live = any(line.split()[0] == "a1" and line.split()[-1] == "live" for line in listing.splitlines())
    failed_count = sum(not outcome.startswith("published") for outcome in outcomes)
    return is_listed_live or failed_count > 0, f"the dead a1 is listed as live: {is_listed_live}; {failed_count} of {len(outcomes)} epochs are not published"


run_scenario(run_replacement)
