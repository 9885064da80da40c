"""A member installs a key rotation that the nodes never get. It starts in an outage of 300 epochs, and that gateway gets no result again.

The control's outage has 100 epochs. Needs Debian's libfaketime, which shifts every process's clock instead of waiting.
"""

from pathlib import Path

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until
from restore_steps import rotate_signing_key


def run_outage(consortium):
    def get_latest(member):
        return consortium.gateways[member].get_json("/v1/epochs/latest") or {"epoch": 0}

    consortium.found_consortium()
    consortium.wait_for_publication()
    first_epoch = consortium.sign_version(rotate_signing_key(consortium, "a"), start_in=10)
    consortium.distribute_to_members(["m6"])
    gateway = consortium.gateways["m6"]
    wait_until(lambda: gateway.get_version() == 2, 5, "version 2 at the gateway")
    for process in consortium.processes:
        process.child.kill()
        process.child.wait()
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    offset_seconds = (100 if IS_CONTROL else 300) * consortium.epoch_seconds
    for process in consortium.processes:
        process.start_process({"LD_PRELOAD": str(library), "FAKETIME": f"+{offset_seconds}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    result = wait_until(lambda: (it := get_latest("m1"))["epoch"] > first_epoch and it["status"] != "failed" and it, 60, "result after the outage")
    log("epochs since the version's start:", result["epoch"] - first_epoch)
    has_result = poll_until(lambda: get_latest("m6")["epoch"] >= result["epoch"], 30)
    return not has_result, f"m6 has version {gateway.get_version()}, and health {gateway.send_request('/healthz')}"


run_scenario(run_outage)
