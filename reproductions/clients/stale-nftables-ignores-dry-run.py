"""While a stale list is empty, the nftables output keeps dropping despite enforce = false and `allowlist add`.

--control leaves out the outage. It needs nft, and runs in its own network namespace.
"""

import contextlib
import time

from packets import UDP, count_passed_packets, encode_packet
from testbed import (
    IS_CONTROL,
    SetupError,
    enter_namespaces,
    run_scenario,
    start_cluster,
    wait_until,
)

SCANNER = "45.1.1.7"


def is_dropped():
    return count_passed_packets(SCANNER, encode_packet(SCANNER, UDP, bytes(100)), 10) == 0


def check_enforcement():
    enter_namespaces()
    with start_cluster() as cluster:
        gateway, path = cluster.gateways[-1], cluster.directory / "blocklist.nft"
        output = f'[[blocklist.outputs]]\nformat = "nftables"\npath = "{path}"\ncommand = ["nft", "-f", "{path}"]'
        gateway.restart_with_config(f"[blocklist]\nenforce = true\nexpiry_seconds = 86400\n{output}")
        cluster.release_scanners([SCANNER])
        wait_until(is_dropped, 10, "the firewall rule")
        with contextlib.nullcontext() if IS_CONTROL else cluster.pause_aggregators():
            time.sleep(34)
            gateway.stop_process()
            gateway.write_config(f"[blocklist]\nenforce = false\nexpiry_seconds = 20\n{output}")
            gateway.start_process()
            wait_until(lambda: gateway.get_json("/v1/status"), 10, "the API")
            if gateway.send_request("/v1/allowlist", "POST", {"prefix": SCANNER, "reason": "customer"})[0] != 200:
                raise SetupError("cannot extend the allowlist")
            time.sleep(6)
            status = gateway.get_json("/v1/status")
            print(status["blocklist"], status["blocklist_outputs"])
            if is_dropped():
                return f"{SCANNER} is allowlisted and enforce is false, but the firewall drops it"


run_scenario(check_enforcement)
