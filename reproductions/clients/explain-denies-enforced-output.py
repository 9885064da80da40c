"""`sodalis explain` says that nothing is dropped, while an output with `policy.enforce = true` drops the address.

--control sets `blocklist.enforce` instead. It needs nft, and runs in its own network namespace.
"""

import subprocess
import time

from packets import UDP, count_passed_packets, encode_packet
from testbed import BINARY, IS_CONTROL, enter_namespaces, run_scenario, start_cluster

SCANNER = "45.1.1.7"


def check_explanation():
    enter_namespaces()
    with start_cluster() as cluster:
        gateway, path = cluster.gateways[-1], cluster.directory / "blocklist.nft"
        output = f'[[blocklist.outputs]]\nformat = "nftables"\npath = "{path}"\ncommand = ["nft", "-f", "{path}"]\n'
        gateway.restart_with_config(f"[blocklist]\nenforce = true\n{output}" if IS_CONTROL else output + "policy = { enforce = true }")
        cluster.release_scanners([SCANNER])
        time.sleep(1.5)
        passed_count = count_passed_packets(SCANNER, encode_packet(SCANNER, UDP, bytes(8)), 100)
        text = subprocess.run([BINARY, "explain", SCANNER, "--config", gateway.config_path], check=True, capture_output=True, text=True).stdout
        print(f"{text}\n{passed_count} of 100 packets passed")
        if passed_count == 0 and "nothing is dropped" in text:
            return "explain says that nothing is dropped, and the firewall drops every packet of that address"


run_scenario(check_explanation)
