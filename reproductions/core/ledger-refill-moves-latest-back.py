"""Makes an old entry in a running gateway's ledger undecodable, with one bit. --control flips nothing.

Needs a C compiler.
"""

import time

from cluster import run_scenario
from large_ledger import CLUSTER_OPTIONS, create_large_ledger, evict_entry, flip_name_bit


def run_test(cluster, is_control):
    gateway = cluster["m01"]
    original = create_large_ledger(cluster, gateway)
    if not is_control:
        flip_name_bit(gateway, original, "m06", 0x80)
    evict_entry(cluster, gateway, original)
    newest_epoch = gateway.get_json("/v1/epochs/latest")["epoch"]
    print("the damaged epoch:", gateway.get_text(f"/v1/epochs/{original['epoch']}", 30)[0])
    older_epochs, denials, health_statuses = [], [], set()
    deadline = time.time() + 15
    while time.time() < deadline:
        # Only a read of the database makes the gateway open it again.
        status, text = gateway.get_text(f"/v1/epochs/{newest_epoch - 5}")
        denials += [text] * (status == 404)
        latest = gateway.get_json("/v1/epochs/latest?summary=true")
        if latest and latest["epoch"] < newest_epoch:
            older_epochs.append(newest_epoch - latest["epoch"])
            health_statuses.add(gateway.get_text("/healthz")[0])
        time.sleep(0.2)
    print(f"{len(denials)} answers 404 for a result that was served: {denials[:1]}")
    print("/healthz meanwhile:", health_statuses)
    verdict = f"{len(older_epochs)} answers of latest went back, by {older_epochs[:3]} epochs"
    return bool(older_epochs or denials), verdict


run_scenario(run_test, **CLUSTER_OPTIONS)
