"""A source that floods three members with UDP fragments gets `monitor`, and no rule, if its rate differs between them.

Each datagram has 6 fragments. Two members get 200,000 datagrams a second and one gets 40,000, so each gets at least
twice the threshold in later fragments. --control sends the lower rate to all three, which gives `rate_limit`.

With --partial-epoch, all three get the higher rate, but the flood starts in the last fifth of an epoch. The source is
then taken for a reflector, and is not blocked. With --control too, it starts with the epoch, which gives `block`.
"""

import sys

from packets import UDP, send_ipfix
from testbed import (
    IS_CONTROL,
    SetupError,
    list_hosts,
    run_scenario,
    start_cluster,
    wait_until,
)

SOURCE = "45.8.8.8"
DATAGRAM_RATES = [40_000] * 3 if IS_CONTROL else [200_000, 200_000, 40_000]
HAS_PARTIAL_EPOCH = "--partial-epoch" in sys.argv


def list_rates(epoch_index):
    if HAS_PARTIAL_EPOCH:
        return [200_000 if epoch_index or IS_CONTROL else 40_000] * 3
    return DATAGRAM_RATES


def check_action():
    with start_cluster() as cluster:
        # The scans end the warm-up of the flood rule.
        cluster.active_scanners.add("45.1.1.1")
        for _ in range(14):
            cluster.wait_for_next_epoch()
        epochs = []
        for epoch_index in range(5):
            epochs.append(cluster.wait_for_next_epoch())
            for gateway, rate in zip(cluster.gateways, list_rates(epoch_index), strict=False):
                victim, count = str(gateway.address_space[10]), rate * cluster.epoch_seconds
                first_fragments = [(SOURCE, victim, UDP, 40000, 10000 + index, 0, 1, 1500, 0) for index in range(count // 1000)]
                send_ipfix(cluster, gateway, first_fragments, sampling_interval=1000)
                send_ipfix(cluster, gateway, [(SOURCE, victim, UDP, 0, 0, 0, count // 200, count // 200 * 1500, 185)], sampling_interval=1000)
        results = [cluster.wait_for_result(epoch) for epoch in epochs]
        for result in results:
            print(result["epoch"], result.get("activity", {}).get("floods"),
                  [(source["kinds"], source["vectors"]) for source in result.get("sources", []) if f"{SOURCE}/32" in source["hosts"]])
        if not any(f"{SOURCE}/32" in list_hosts(result) for result in results):
            raise SetupError("no epoch released the source")
        gateway = cluster.gateways[-1]
        entry = wait_until(lambda: (gateway.get_entries() or {}).get(f"{SOURCE}/32"), 10, "the blocklist entry")
        has_rule = SOURCE in gateway.send_request("/v1/blocklist?format=nftables")[1]
        print(f"action={entry['action']} vectors={entry['vectors']} has_nftables_rule={has_rule}")
        if not has_rule or (HAS_PARTIAL_EPOCH and entry["action"] != "block"):
            return f"the source floods three members with fragments, but its action is {entry['action']}"


run_scenario(check_action)
