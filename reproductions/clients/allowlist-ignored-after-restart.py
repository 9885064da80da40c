"""In the first epoch after a restart, a gateway reports the sources in its allowlist.

--control leaves out the restart.
"""

import subprocess
import time

from testbed import BINARY, IS_CONTROL, SetupError, list_hosts, run_scenario, start_cluster

ALLOWED_SCANNER, OTHER_SCANNER = "45.1.1.7", "45.2.2.7"


def check_votes():
    with start_cluster(epoch_seconds=4) as cluster:
        # Only m01, m02 and m03 get the records, so a release needs the vote of m03.
        gateway = cluster.gateways[2]
        cluster.release_scanners([OTHER_SCANNER])
        command = ["allowlist", "add", ALLOWED_SCANNER, "--reason", "contracted audit"]
        subprocess.run([BINARY, *command, "--config", gateway.config_path], check=True)
        cluster.wait_for_next_epoch()
        for _ in range(3):
            epoch = cluster.wait_for_next_epoch()
            if not IS_CONTROL:
                gateway.restart_with_config()
            time.sleep(0.5)
            cluster.send_scans([ALLOWED_SCANNER, OTHER_SCANNER])
            result = cluster.wait_for_result(epoch)
            hosts = list_hosts(result)
            print(epoch, result["status"], result.get("partial_contributors"), sorted(hosts))
            if f"{OTHER_SCANNER}/32" in hosts:
                break
        else:
            raise SetupError("no epoch released the other scanner")
        print("allowlist:", gateway.get_json("/v1/allowlist"))
        if f"{ALLOWED_SCANNER}/32" in hosts:
            time.sleep(1)
            print("blocklist of m06:", list(cluster.gateways[-1].get_entries()))
            return f"{gateway.name} voted for {ALLOWED_SCANNER}, which is in its allowlist"


run_scenario(check_votes)
