"""After one bit of `history-v1.redb` flips under a running gateway, the history names an innocent host and denies a released one.

The next flush stores the damaged row with a valid checksum, so a restart does not repair it. The first restart only empties
the database's cache of 8 MiB. --control flips no bit.
"""

import time

from file_damage import flip_bit
from testbed import IS_CONTROL, SetupError, run_scenario, start_cluster

SCANNER, INNOCENT_HOST, LATER_SCANNER = "45.1.1.7", "45.1.1.6", "45.1.200.1"
# The index is flushed after a quarter of the retention.
CONFIG = ("[blocklist]\nexpiry_seconds = 10", 'retention = "100s"')


def fetch_history(gateway, address):
    """Retries while the gateway rebuilds the history."""
    for _ in range(50):
        if history := gateway.get_json(f"/v1/history/{address}"):
            return history
        time.sleep(0.2)
    raise SetupError("the history stays unavailable")


def get_epoch_counts(gateway):
    return {address: (fetch_history(gateway, address)["total"] or {}).get("epoch_count", 0) for address in (SCANNER, INNOCENT_HOST)}


def check_history():
    with start_cluster(member_count=7, epoch_seconds=1) as cluster:
        gateway = cluster.gateways[-1]
        gateway.restart_with_config(*CONFIG)
        cluster.release_scanners([SCANNER])
        time.sleep(28)
        expected = get_epoch_counts(gateway)
        if not expected[SCANNER]:
            raise SetupError("the history lacks the scanner")
        gateway.restart_with_config(*CONFIG)
        time.sleep(1)
        if not IS_CONTROL:
            flip_bit(gateway.data_directory / "history-v1.redb", bytes([45, 1, 1, 7, 32]), 3)
        after_damage = get_epoch_counts(gateway)
        cluster.release_scanners([LATER_SCANNER])
        time.sleep(28)
        gateway.restart_with_config(*CONFIG)
        after_restart = get_epoch_counts(gateway)
        print(f"expected {expected}\nafter the damage {after_damage}\nafter a flush and a restart {after_restart}")
        if expected != after_damage or expected != after_restart:
            return f"the history has wrong epoch counts; healthz answers {gateway.send_request('/healthz')[0]}"


run_scenario(check_history)
