"""A gateway that starts in an outage with its wall clock 40 s ahead loads timeouts that are 40 s short, and never corrects them.

An exemption that is added meanwhile to a gateway whose clock is an hour behind is lost as well.
--control has the same outage, and correct clocks. It needs nft and libfaketime, and runs in its own network namespace.
"""

import time
from pathlib import Path

from consumers import read_nftables_sets
from testbed import (
    IS_CONTROL,
    SetupError,
    enter_namespaces,
    run_scenario,
    start_cluster,
    wait_until,
)

SCANNER = "45.1.1.7"


def create_environment(offset_seconds):
    return {"LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME": "+0" if IS_CONTROL else f"{offset_seconds:+}", "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}


def read_elements():
    return read_nftables_sets("nft", "-j", "list", "table", "inet", "sodalis")


def check_enforcement():
    enter_namespaces()
    with start_cluster(member_count=7) as cluster:
        ahead, behind, path = *cluster.gateways[-2:], cluster.directory / "blocklist.nft"
        ahead.restart_with_config("[blocklist]\nenforce = true\nexpiry_seconds = 65\n"
                                  f'[[blocklist.outputs]]\nformat = "nftables"\npath = "{path}"\ncommand = ["nft", "-f", "{path}"]')
        cluster.release_scanners([SCANNER])
        wait_until(read_elements, 10, "the firewall rule")
        ahead.stop_process()
        behind.stop_process()
        with cluster.pause_aggregators():
            ahead.start_process(create_environment(40))
            behind.start_process(create_environment(-3600))
            time.sleep(7)
            if behind.send_request("/v1/allowlist", "POST", {"prefix": SCANNER, "reason": "customer", "expires_in_seconds": 1800})[0] != 200:
                raise SetupError("cannot extend the allowlist")
        ahead.wait_for_catch_up()
        behind.wait_for_catch_up()
        time.sleep(24)
        blocklist, failures = ahead.get_json("/v1/blocklist"), []
        if not blocklist or blocklist["stale"] or not blocklist["entries"]:
            raise SetupError(f"the blocklist is {blocklist}")
        print("ahead:", ahead.get_json("/v1/status")["time"], "expires", blocklist["entries"][0]["expires"], "nftables", read_elements(),
              "error", ahead.get_json("/v1/status")["blocklist_outputs"][0]["error"])
        print("behind: allowlist", behind.get_json("/v1/allowlist"), "blocklist", list(behind.get_entries()))
        if not read_elements():
            failures.append(f"{SCANNER} is in the confirmed list, but not in nftables")
        if behind.get_entries():
            failures.append(f"{SCANNER} is listed 24 s after a confirmed exemption of 1,800 s")
        return "; ".join(failures)


run_scenario(check_enforcement)
