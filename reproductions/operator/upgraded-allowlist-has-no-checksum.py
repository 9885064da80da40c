"""An upgrade leaves the allowlist in format 1, so one inverted bit still changes a prefix, and the exempt host is blocked.

SODALIS_OLD_BINARY is the old release. --control adds an unrelated entry after the upgrade, which rewrites the file.
"""

import os
import time

import consortium_harness
from consortium_harness import IS_CONTROL, log, run_scenario, wait_until

NEW_BINARY, OLD_BINARY = consortium_harness.BINARY, os.environ["SODALIS_OLD_BINARY"]
PEER, SCANNER = "45.1.1.7", "45.2.2.7"


def run_upgrade(consortium):
    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium(gateway_extras={"m1": "blocklist.enforce = true"})
    consortium.wait_for_publication()
    gateway = consortium.gateways["m1"]
    consortium.run_command("m1", "allowlist", "add", PEER, "--reason", "BGP peer", "--config", gateway.config_path)
    for process in consortium.processes:
        process.child.terminate()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.child.wait()
    for process in consortium.processes:
        process.start_process()
    consortium.wait_for_publication()
    if IS_CONTROL:
        consortium.run_command("m1", "allowlist", "add", "46.0.0.1", "--reason", "unrelated", "--config", gateway.config_path)
    for member in ("m2", "m3", "m4"):
        for source in (PEER, SCANNER):
            consortium.send_probes(member, source, 12)
    consortium.wait_for_publication()
    gateway.stop_process()
    path = gateway.directory / "data/allowlist-v1.json"
    path.write_text(path.read_text().replace(PEER, "45.1.1.6"))
    gateway.start_process()
    time.sleep(3)
    if not gateway.is_running():
        return False, f"the gateway does not start: {gateway.read_log_tail(4)}"
    wait_until(lambda: SCANNER in gateway.send_request("/v1/blocklist?format=text")[1], 20, "blocklist with the scanner")
    log(gateway.get_json("/v1/allowlist"), gateway.send_request("/healthz"))
    is_listed = PEER in gateway.send_request("/v1/blocklist?format=text")[1]
    return is_listed, f"the gateway starts with a corrupt allowlist; {PEER} is blocked: {is_listed}"


run_scenario(run_upgrade)
