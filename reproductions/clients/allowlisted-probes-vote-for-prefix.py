"""After `allowlist add`, the host's earlier probes still make the member report its /24.

--control adds the allowlist entry before the host's probes.
"""

import ipaddress

from testbed import IS_CONTROL, SetupError, list_hosts, run_scenario, start_cluster

ALLOWED_SCANNER, NEIGHBOUR, OTHER_SCANNER = "45.1.1.200", "45.1.1.7", "45.2.2.7"


def add_to_allowlists(cluster):
    for gateway in cluster.gateways[:3]:
        if gateway.send_request("/v1/allowlist", "POST", {"prefix": ALLOWED_SCANNER, "reason": "audit"})[0] != 200:
            raise SetupError(f"cannot extend the allowlist of {gateway.name}")
    cluster.wait_for_next_epoch()
    cluster.wait_for_next_epoch()


def check_votes():
    with start_cluster() as cluster:
        cluster.release_scanners([OTHER_SCANNER])
        if IS_CONTROL:
            add_to_allowlists(cluster)
        cluster.wait_for_next_epoch()
        cluster.send_scans([ALLOWED_SCANNER])
        cluster.wait_for_next_epoch()
        add_to_allowlists(cluster)
        epoch = cluster.wait_for_next_epoch()
        cluster.send_scans([OTHER_SCANNER])
        for gateway in cluster.gateways[:3]:
            source, target = int(ipaddress.ip_address(NEIGHBOUR)), int(gateway.unused_space[50])
            cluster.send_records(gateway, [(source, target, 6, 40000, 23, 2, 1, 40)])
        result = cluster.wait_for_result(epoch)
        if f"{OTHER_SCANNER}/32" not in list_hosts(result):
            raise SetupError("the epoch did not release the other scanner")
        sources = [source for source in result["sources"] if source["prefix"] == "45.1.1.0/24"]
        if sources:
            return f"one probe of {NEIGHBOUR} released {sources[0]}"


run_scenario(check_votes)
