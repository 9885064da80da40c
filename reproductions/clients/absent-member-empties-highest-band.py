"""With 10 members and `min_members = 5`, one absent member empties the blocklist, although 9 members report the source. Nothing marks the list.

The setting is checked against half of the members, but results state bands only up to half of the contributors. --control stops no gateway.
"""

import time

from testbed import IS_CONTROL, SetupError, list_hosts, run_scenario, start_cluster, wait_until

SCANNER, EXPIRY_SECONDS = "45.1.1.7", 10


def check_blocklist():
    with start_cluster(member_count=10) as cluster:
        reporters, gateway = cluster.gateways[:9], cluster.gateways[8]
        gateway.restart_with_config(f"[blocklist]\nenforce = true\nmin_members = 5\nexpiry_seconds = {EXPIRY_SECONDS}")
        wait_until(lambda: cluster.release_scanners([SCANNER], reporters) and gateway.get_entries(), 30, "the listing")
        if not IS_CONTROL:
            cluster.gateways[9].stop_process()
        for _ in range(EXPIRY_SECONDS):
            epoch = cluster.wait_for_next_epoch()
            cluster.send_scans([SCANNER], reporters)
        result = cluster.wait_for_result(epoch)
        if f"{SCANNER}/32" not in list_hosts(result) or result["partial_contributors"]:
            raise SetupError("the last epoch lacks the scanner or a reporter")
        time.sleep(0.5)
        blocklist, status = gateway.get_json("/v1/blocklist"), gateway.get_json("/v1/status")
        print(f"{len(result['contributors'])} contributors, band {result['sources'][0]['min_members']}\n{blocklist}")
        print({key: status.get(key) for key in ("problems", "blocklist_warning", "member_bands")})
        if blocklist and not (blocklist["entries"] or blocklist["stale"] or status.get("blocklist_warning")):
            return "a source that 9 members report has left a list with min_members = 5, which is not stale and has no warning"


run_scenario(check_blocklist)
