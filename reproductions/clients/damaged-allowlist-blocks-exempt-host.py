"""One inverted bit in allowlist-v1.json changes a prefix. The gateway starts without a message, and blocks the address that was exempt.

--control leaves the file intact.
"""

import time

from file_damage import flip_bit
from testbed import IS_CONTROL, SetupError, run_scenario, start_cluster, wait_until

PEER, SCANNER = "45.1.1.7", "45.2.2.7"


def check_allowlist():
    with start_cluster() as cluster:
        gateway = cluster.gateways[-1]
        if gateway.send_request("/v1/allowlist", "POST", {"prefix": PEER, "reason": "BGP peer"})[0] != 200:
            raise SetupError("the allowlist entry was refused")
        cluster.release_scanners([PEER, SCANNER])
        gateway.stop_process()
        if not IS_CONTROL:
            flip_bit(gateway.data_directory / "allowlist-v1.json", PEER.encode(), len(PEER) - 1)
        gateway.write_config("[blocklist]\nenforce = true")
        gateway.start_process()
        time.sleep(3)
        if gateway.child.poll() is not None:
            return None
        entries = wait_until(gateway.get_entries, 30, "the blocklist")
        print("allowlist:", gateway.get_json("/v1/allowlist"), "\nproblems:", gateway.get_json("/v1/status")["problems"])
        if f"{PEER}/32" in entries:
            return f"the gateway started with a corrupt allowlist, and {PEER} has the action {entries[f'{PEER}/32']['action']}"


run_scenario(check_allowlist)
