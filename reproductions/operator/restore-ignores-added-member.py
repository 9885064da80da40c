"""Restored groups do not wait for a member that was added after their backup, and sign its results again.

The other gateways are restored from backups of the same age, and the gateway of m7 is stopped for 25 s. In the control m7 is a founding member.
"""

import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario
from restore_steps import back_up_groups, restore_directory, start_nodes, stop_nodes


def run_restore(consortium):
    consortium.found_consortium(7 if IS_CONTROL else 6)
    consortium.wait_for_publication()
    restored_gateways = list(consortium.gateways.values())[:6]
    back_up_groups(consortium)
    for gateway in restored_gateways:
        consortium.run_command(gateway.party, "backup", "--config", gateway.config_path, "--output", "backup")
    if not IS_CONTROL:
        gateway = consortium.create_member("m7")
        consortium.change_configuration(consortium.get_public_path("m7"), is_installed_by_members=True)
        consortium.set_up_gateway(gateway)
        gateway.start_process()
    holder = consortium.gateways["m7"]
    result = consortium.wait_for_publication(member="m7")
    stop_nodes(consortium)
    holder.stop_process()
    for gateway in restored_gateways:
        gateway.stop_process()
        restore_directory(gateway)
        gateway.start_process()
    start_nodes(consortium, "abc")
    time.sleep(25)
    holder.start_process()
    served = poll_until(lambda: consortium.gateways["m1"].get_json(f"/v1/epochs/{result['epoch']}"), 70)
    time.sleep(5)
    log(holder.send_request("/healthz"), [it.get_version() for it in consortium.processes])
    return not served or served["hash"] != result["hash"], f"epoch {result['epoch']} was {result['status']}, and is {served and served['status']}"


run_scenario(run_restore)
