"""After one bit of `ledger/entries.redb` flips under a running gateway, it serves a second result for an epoch, with another member set.

The restart only empties the database's cache of 8 MiB, which a ledger of 7 days exceeds. --control flips no bit.
"""

import time

from file_damage import flip_bit
from testbed import IS_CONTROL, SetupError, run_scenario, start_cluster

# A start reads only the entries that are unexpired, or that the history has not flushed after a quarter of the retention.
CONFIG = ("[blocklist]\nexpiry_seconds = 5", 'retention = "120s"')


def check_result():
    with start_cluster(member_count=7, epoch_seconds=1) as cluster:
        gateway = cluster.gateways[4]
        cluster.gateways[6].stop_process()
        gateway.restart_with_config(*CONFIG)
        time.sleep(12)
        expected = cluster.release_scanners(["45.1.1.7"])
        path = f"/v1/epochs/{expected['epoch']}"
        time.sleep(25)
        if expected["contributors"][-1] != "m06" or gateway.get_json(path) != expected:
            raise SetupError(f"unexpected result before the damage: {expected}")
        gateway.restart_with_config(*CONFIG)
        time.sleep(2)
        if not IS_CONTROL:
            flip_bit(gateway.data_directory / "ledger/entries.redb", b"m06\x20" + bytes.fromhex(expected["submission_ids"][-1]), 2)
        for _ in range(3):
            actual = gateway.get_json(path)
            print("healthz", gateway.send_request("/healthz")[0], actual and (actual["contributors"], actual["hash"][:12]), "expected", (expected["contributors"], expected["hash"][:12]))
            time.sleep(3)
        if actual not in (None, expected):
            return f"{gateway.name} serves epoch {expected['epoch']} with the contributors {actual['contributors']}, although m07 was stopped"


run_scenario(check_result)
