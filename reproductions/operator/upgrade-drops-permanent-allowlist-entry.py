"""0.2.0 has a permanent allowlist entry, and an expired one for the same prefix in IPv4-mapped form. The upgrade deletes the permanent one.

SODALIS_OLD_BINARY is the old release. --control adds no IPv4-mapped entry.
"""

import os
import time

import consortium_harness
from consortium_harness import IS_CONTROL, SetupError, log, run_scenario, wait_until

NEW_BINARY, OLD_BINARY = consortium_harness.BINARY, os.environ["SODALIS_OLD_BINARY"]
PEER, SCANNER = "45.1.1.7", "45.2.2.7"


def run_upgrade(consortium):
    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium(gateway_extras={"m1": "blocklist.enforce = true"})
    consortium.wait_for_publication()
    gateway = consortium.gateways["m1"]

    def run_allowlist(*arguments):
        return consortium.run_command("m1", "allowlist", *arguments, "--config", gateway.config_path).stdout.strip()

    def is_peer_listed():
        def read_blocklist():
            body = gateway.send_request("/v1/blocklist?format=text")[1]
            return SCANNER in body and body

        return PEER in wait_until(read_blocklist, 20, "blocklist with the scanner")

    if not IS_CONTROL:
        run_allowlist("add", "::ffff:45.1.1.0/120", "--reason", "from a dual-stack log", "--expires", "3s")
    run_allowlist("add", "45.1.1.0/24", "--reason", "BGP peer")
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, 0.4)
    for member in ("m2", "m3", "m4"):
        for source in (PEER, SCANNER):
            consortium.send_probes(member, source, 12)
    time.sleep(3)
    if is_peer_listed():
        raise SetupError("the old release lists the peer")
    log("before the upgrade:", repr(run_allowlist("list")))
    for process in consortium.processes:
        process.child.terminate()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.child.wait()
    for process in consortium.processes:
        process.start_process()
    consortium.wait_for_publication()
    log("after the upgrade:", repr(run_allowlist("list")))
    is_listed = is_peer_listed()
    run_allowlist("add", "46.0.0.1", "--reason", "unrelated")
    is_stored = "BGP peer" in (gateway.directory / "data/allowlist-v1.json").read_text()
    return is_listed or not is_stored, f"{PEER} is blocked: {is_listed}; its permanent entry is on the disk: {is_stored}"


run_scenario(run_upgrade)
