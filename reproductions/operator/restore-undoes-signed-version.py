"""All groups restore backups from before version 2, which removes m7 and raises min_reporters to 4. Every installed file is current.

By default the version starts during the outage, and the gateways keep running. With --total-loss it has governed published
epochs, and the gateways restore their backups too. The control makes the backups after the version's installation.
"""

import signal
import sys
import time

from consortium_harness import IS_CONTROL, list_hosts, log, run_scenario, wait_until
from restore_steps import (
    back_up_groups,
    find_publication,
    log_state,
    restore_directory,
    start_nodes,
    stop_nodes,
)

IS_TOTAL_LOSS = "--total-loss" in sys.argv


def run_restore(consortium):
    def back_up_processes():
        back_up_groups(consortium)
        for member, gateway in consortium.gateways.items():
            consortium.run_command(member, "backup", "--config", gateway.config_path, "--output", "backup")

    consortium.found_consortium(7)
    consortium.wait_for_publication()
    back_up_processes()
    first_epoch = consortium.change_configuration("--remove", "m7", settings="min_reporters = 4\n", start_in=10, is_installed_by_members=True)
    wait_until(lambda: all(it.get_version() == 2 for it in consortium.processes), 4, "version 2 at all processes")
    if IS_CONTROL:
        back_up_processes()
    if IS_TOTAL_LOSS:
        consortium.sleep_until_epoch(first_epoch + 1)
        log("contributors under version 2:", consortium.wait_for_publication(6)["contributors"])
    stop_nodes(consortium)
    if IS_TOTAL_LOSS:
        for gateway in consortium.gateways.values():
            gateway.stop_process(signal.SIGKILL)
            restore_directory(gateway)
            gateway.start_process()
    consortium.sleep_until_epoch(first_epoch + 1)
    start_nodes(consortium, "abc")
    if not find_publication(consortium, 70, 6):
        log_state(consortium)
        return True, "no result for 70 s"
    time.sleep(4)
    consortium.sleep_until_epoch(epoch := consortium.get_current_epoch() + 1, 0.4)
    for member in ("m1", "m2", "m7"):
        consortium.send_probes(member, "45.1.1.1", 12)
    result = consortium.find_result(epoch)
    status = consortium.run_command("m1", "status", "--config", consortium.gateways["m1"].config_path, check=False)
    log(f"status exits with {status.returncode}:", status.stdout)
    log("healthy processes:", sum(it.is_healthy() for it in consortium.processes), "of", len(consortium.processes))
    output = consortium.root / "result.json"
    output.write_text(consortium.gateways["m1"].send_request(f"/v1/epochs/{epoch}")[1])
    verification = consortium.run_command("m1", "verify", output, "--consortium", "consortium.toml", "--first-epoch", epoch, check=False)
    log("verify with the installed file:", verification.returncode, verification.stderr)
    verdict = f"epoch {epoch - first_epoch} of version 2 has contributors {result['contributors']}, and lists {sorted(list_hosts(result))}"
    return "m7" in result["contributors"] or bool(list_hosts(result)), verdict


run_scenario(run_restore)
