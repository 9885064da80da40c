"""With vote_lifetime_seconds, a member keeps voting for a source after `allowlist add`.

--control sets vote_lifetime_seconds to 0.
"""

import subprocess
import time

from testbed import (
    BINARY,
    IS_CONTROL,
    SMALL_LAYOUT,
    SetupError,
    list_hosts,
    run_scenario,
    start_cluster,
)

ALLOWED_SCANNER, OTHER_SCANNER = "45.1.1.7", "45.2.2.7"
SETTINGS = SMALL_LAYOUT + f"[detection]\nvote_lifetime_seconds = {0 if IS_CONTROL else 600}\n"


def check_votes():
    with start_cluster(settings=SETTINGS) as cluster:
        # Only m01, m02 and m03 get the records, so a release needs the vote of m03.
        gateway = cluster.gateways[2]
        cluster.active_scanners |= {ALLOWED_SCANNER, OTHER_SCANNER}
        cluster.release_scanners([ALLOWED_SCANNER, OTHER_SCANNER])
        epoch = cluster.wait_for_next_epoch()
        time.sleep(0.6)
        command = ["allowlist", "add", ALLOWED_SCANNER, "--reason", "contracted audit"]
        subprocess.run([BINARY, *command, "--config", gateway.config_path], check=True)
        results = [cluster.wait_for_result(epoch + offset) for offset in range(2, 8)]
        results = [result for result in results if f"{OTHER_SCANNER}/32" in list_hosts(result)]
        if not results:
            raise SetupError("no epoch released the other scanner")
        offsets = [result["epoch"] - epoch for result in results if f"{ALLOWED_SCANNER}/32" in list_hosts(result)]
        if offsets:
            return f"{gateway.name} voted for {ALLOWED_SCANNER} {offsets} epochs after `allowlist add`"


run_scenario(check_votes)
