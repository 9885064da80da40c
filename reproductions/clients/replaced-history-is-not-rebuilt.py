"""A gateway that finds `history-v1.redb` corrupt while it runs never rebuilds it, although its ledger has every result.

The first restart only empties the database's cache of 8 MiB. --control damages the file while the gateway is stopped.
"""

import os
import time

from testbed import IS_CONTROL, SetupError, run_scenario, start_cluster

SCANNER = "45.1.1.7"
# The index is flushed after a quarter of the retention.
CONFIG = ("[blocklist]\nexpiry_seconds = 10", 'retention = "120s"')


def check_history():
    with start_cluster(member_count=7, epoch_seconds=1) as cluster:
        gateway = cluster.gateways[-1]
        gateway.restart_with_config(*CONFIG)
        epoch = cluster.release_scanners([SCANNER])["epoch"]
        time.sleep(33)
        gateway.stop_process()
        if not IS_CONTROL:
            gateway.start_process()
            gateway.wait_for_catch_up()
            time.sleep(1)
        os.truncate(gateway.data_directory / "history-v1.redb", 8192)
        if IS_CONTROL:
            gateway.start_process()
            gateway.wait_for_catch_up()
        print("first answer:", gateway.send_request(f"/v1/history/{SCANNER}")[0])
        time.sleep(33)
        print("33 s later:", gateway.send_request(f"/v1/history/{SCANNER}")[1][:180])
        gateway.restart_with_config(*CONFIG)
        history = gateway.get_json(f"/v1/history/{SCANNER}")
        print("after a restart:", history["searched"], history["total"])
        if not gateway.get_json(f"/v1/epochs/{epoch}") or not (gateway.data_directory / "history-v1.redb.corrupt").exists():
            raise SetupError(f"the ledger lacks epoch {epoch}, or the damage was not noticed")
        if not history["total"]:
            return f"the history lacks {SCANNER}, which the retained epoch {epoch} released"


run_scenario(check_history)
