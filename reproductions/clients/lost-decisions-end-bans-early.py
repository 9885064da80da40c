"""After a start with an empty disk, the firewall bouncer unblocks sources that are still listed.

--control restarts with the disk intact. It needs crowdsec-firewall-bouncer and nft, and runs in its own network namespace.
"""

import shutil
import time

from consumers import Bouncer
from testbed import (
    IS_CONTROL,
    SetupError,
    enter_namespaces,
    run_scenario,
    start_cluster,
    wait_until,
)

EXPIRY_SECONDS, SCANNERS = 70, [f"45.1.{index}.7" for index in range(20)]


def check_bans():
    enter_namespaces()
    with start_cluster() as cluster:
        gateway = cluster.gateways[-1]
        gateway.restart_with_config(f"[blocklist]\nenforce = true\nexpiry_seconds = {EXPIRY_SECONDS}")
        bouncer = Bouncer(cluster, gateway, interval=2)
        cluster.release_scanners(SCANNERS)
        wait_until(lambda: len(bouncer.read_bans()) == len(SCANNERS), 10, "the bans")
        time.sleep(10)
        cluster.release_scanners(SCANNERS)
        gateway.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(gateway.data_directory)
        gateway.start_process()
        wait_until(gateway.get_entries, 20, "the blocklist")
        absent_counts = []
        while entries := gateway.get_entries():
            absent_counts.append(len(set(entries) - set(bouncer.read_bans())))
            time.sleep(1)
        if bouncer.process.poll() is not None:
            raise SetupError("the bouncer has exited")
        print("listed but not banned, each second:", absent_counts)
        if (gap_seconds := absent_counts.count(len(SCANNERS))) > 4:
            return f"all {len(SCANNERS)} listed sources were not banned for the last {gap_seconds} s of their listing"


run_scenario(check_bans)
