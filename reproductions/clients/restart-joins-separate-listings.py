"""A source that expires and is released again while the gateway is stopped gets no events, and is "listed since" its earlier listing.

--control does not stop the gateway.
"""

import time

from testbed import IS_CONTROL, run_scenario, start_cluster, wait_until

EXPIRY_SECONDS, SCANNER = 20, "45.1.1.7"


def check_listing():
    with start_cluster(member_count=7) as cluster:
        reference, gateway = cluster.gateways[-2:]
        for process in (reference, gateway):
            process.restart_with_config(f"[blocklist]\nexpiry_seconds = {EXPIRY_SECONDS}")
        cluster.release_scanners([SCANNER])
        time.sleep(EXPIRY_SECONDS - 4)
        if not IS_CONTROL:
            gateway.stop_process()
        time.sleep(12)
        cluster.release_scanners([SCANNER])
        if not IS_CONTROL:
            gateway.start_process()
        time.sleep(3)
        expected, actual = (
            (wait_until(process.get_entries, 10, "the blocklist")[f"{SCANNER}/32"]["since"], [event["type"] for event in process.get_lines("/v1/events")])
            for process in (reference, gateway))
        print(f"expected {expected}\nactual   {actual}")
        return "since or the events differ from a gateway that kept running" if actual != expected else None


run_scenario(check_listing)
