"""On a full output disk, nftables keeps dropping a source despite `allowlist add`, and despite a restart with enforce = false.

--control leaves the disk free. It needs nft, and runs in its own namespaces.
"""

import time

from packets import UDP, count_passed_packets, encode_packet
from testbed import (
    IS_CONTROL,
    DiskFiller,
    SetupError,
    enter_namespaces,
    mount_small_disk,
    run_scenario,
    start_cluster,
    wait_until,
)

EXEMPT_SCANNER, OTHER_SCANNER = "45.1.1.7", "45.1.2.7"


def is_dropped(address):
    return count_passed_packets(address, encode_packet(address, UDP, bytes(100)), 10) == 0


def check_enforcement():
    enter_namespaces()
    with start_cluster() as cluster:
        gateway, path, failures = cluster.gateways[-1], cluster.directory / "outputs" / "blocklist.nft", []
        path.parent.mkdir()
        with mount_small_disk(path.parent, "1m"):
            output = f'[[blocklist.outputs]]\nformat = "nftables"\npath = "{path}"\ncommand = ["nft", "-f", "{path}"]'
            gateway.restart_with_config(f"[blocklist]\nenforce = true\n{output}")
            cluster.release_scanners([EXEMPT_SCANNER, OTHER_SCANNER])
            wait_until(lambda: is_dropped(EXEMPT_SCANNER), 10, "the firewall rule")
            if not IS_CONTROL:
                DiskFiller(path.parent)
            if gateway.send_request("/v1/allowlist", "POST", {"prefix": EXEMPT_SCANNER, "reason": "customer"})[0] != 200:
                raise SetupError("cannot extend the allowlist")
            time.sleep(7)
            if is_dropped(EXEMPT_SCANNER):
                failures.append(f"{EXEMPT_SCANNER} is allowlisted, but dropped")
            gateway.restart_with_config(f"[blocklist]\nenforce = false\n{output}")
            time.sleep(7)
            if is_dropped(OTHER_SCANNER):
                failures.append(f"enforce is false, but {OTHER_SCANNER} is dropped")
            print("output error:", gateway.get_json("/v1/status")["blocklist_outputs"][0]["error"])
        return "; ".join(failures)


run_scenario(check_enforcement)
