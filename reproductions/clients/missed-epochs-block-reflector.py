"""The events of missed epochs announce `block` for a reflector, and omit the change of a blocked source to `rate_limit`.

The gateway has min_members = 5. --control does not stop it.
"""

import time

from packets import UDP, send_ipfix
from testbed import (
    IS_CONTROL,
    SMALL_LAYOUT,
    SetupError,
    list_hosts,
    run_scenario,
    start_cluster,
)

EXPIRY_SECONDS, REFLECTOR, LATER_REFLECTOR = 14, "45.7.7.7", "45.8.8.8"


def release_reflector(cluster, address):
    epoch = cluster.wait_for_next_epoch()
    for gateway in cluster.gateways[:3]:
        send_ipfix(cluster, gateway, [(address, str(gateway.address_space[10]), UDP, 53, 4000, 0, 1_000_000, 1_500_000_000, 0)])
    if f"{address}/32" not in list_hosts(cluster.wait_for_result(epoch)):
        raise SetupError(f"epoch {epoch} did not release {address}")


def check_events():
    with start_cluster(member_count=11, settings=SMALL_LAYOUT + "[detection]\nflood_baseline_seconds = 0\n") as cluster:
        gateway = cluster.gateways[-1]
        gateway.restart_with_config(f"[blocklist]\nexpiry_seconds = {EXPIRY_SECONDS}\nmin_members = 5")
        cluster.release_scanners(["45.1.1.7"])
        cluster.release_scanners(["45.1.1.7"])
        if not IS_CONTROL:
            gateway.stop_process()
        release_reflector(cluster, REFLECTOR)
        cluster.release_scanners([REFLECTOR, LATER_REFLECTOR], cluster.gateways[:6])
        release_reflector(cluster, LATER_REFLECTOR)
        time.sleep(EXPIRY_SECONDS + 3)
        if not IS_CONTROL:
            gateway.start_process()
        gateway.wait_for_catch_up()
        time.sleep(2)
        events = gateway.get_lines("/v1/events")
        first, second = ([event.get("action", "expired") for event in events if event.get("prefix") == f"{address}/32"] for address in (REFLECTOR, LATER_REFLECTOR))
        print(f"reflector, then scanner: {first}; scanner, then reflector: {second}")
        if not first or not second:
            raise SetupError("a source has no event")
        return "a reflector's events have the action block" if first[0] == "block" or "rate_limit" not in second else None


run_scenario(check_events)
