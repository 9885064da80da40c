"""A refused version in the nodes' installed files keeps a removed member's certificate trusted.

Version 2 removes m6. Version 3 cancels it, but reaches the nodes after its start, and is refused.
With --control version 3 is not copied to the nodes.
"""

import signal

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_refusal(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    # m6 keeps version 1, under which its own tools accept its certificate.
    removed = consortium.gateways["m6"]
    removed.stop_process(signal.SIGKILL)
    removal_epoch = consortium.change_configuration("--remove", "m6", start_in=12)
    consortium.sign_version(settings="min_reporters = 4\n", start_in=6)
    log(consortium.proposal_text)
    consortium.sleep_until_epoch(removal_epoch + 2)
    if not IS_CONTROL:
        consortium.distribute_to_nodes()
        wait_until(lambda: consortium.nodes["a1"].get_metric("sodalis_refused_configuration_version") == 3, 20, "refusal of version 3")
    # A superseded version stays trusted for 60 s.
    consortium.sleep_until_epoch(removal_epoch + 36)
    consortium.wait_for_publication(5)
    status = consortium.run_command("m6", "status", "--config", removed.config_path, check=False)
    log("versions:", {name: node.get_version() for name, node in consortium.nodes.items()})
    log(status.stdout[:900], status.stderr[:400])
    has_access = "leader" in status.stdout
    return has_access, f"the groups answer the removed member: {has_access}"


run_scenario(run_refusal)
