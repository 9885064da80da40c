"""A node that restarts between `keys issue` and the start of the version with its new authority cuts off the members.

The version starts in an hour, so no member has installed it yet. One node of each group in GROUPS restarts, one after the other.
The control renews the certificates under the current authorities.
"""

import os

from consortium_harness import IS_CONTROL, run_scenario, wait_until

GROUPS = os.environ.get("GROUPS_WITH_NEW_AUTHORITY", "ab")


def run_renewal(consortium):
    def renew_certificates():
        for node in consortium.nodes.values():
            if node.party in GROUPS:
                consortium.issue_keys(node)

    consortium.found_consortium()
    consortium.wait_for_publication()
    if not IS_CONTROL:
        for group in GROUPS:
            consortium.run_command(group, "keys", "rotate", "--authority")
        consortium.change_configuration(*map(consortium.get_public_path, GROUPS), start_in=3600)
        wait_until(lambda: all(node.get_version() == 2 for node in consortium.nodes.values()), 20, "version 2 at all nodes")
    renew_certificates()
    consortium.wait_for_publication()
    outcomes = {}
    for group in GROUPS:
        node = consortium.nodes[f"{group}1"]
        node.restart_process()
        wait_until(node.is_healthy, 30, f"health of {node.name}")
        first_epoch = consortium.get_current_epoch() + 3
        statuses = consortium.describe_epochs(first_epoch, first_epoch + 3)
        records = [consortium.gateways["m1"].get_json(f"/v1/submissions/{first_epoch + index}") for index in range(4)]
        outcomes[node.name] = [f"{status}/{record and record['state']}" for status, record in zip(statuses, records)]
    return any(set(it) != {"published:6/acknowledged"} for it in outcomes.values()), f"epochs and submissions of m1 after each restart: {outcomes}"


run_scenario(run_renewal)
