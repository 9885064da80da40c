"""Flips one bit of an old entry in a running gateway's ledger. --control flips nothing.

Needs a C compiler.
"""

import json

from cluster import run_scenario
from large_ledger import CLUSTER_OPTIONS, create_large_ledger, evict_entry, flip_name_bit


def run_test(cluster, is_control):
    gateway = cluster["m01"]
    original = create_large_ledger(cluster, gateway)
    if not is_control:
        flip_name_bit(gateway, original, "m06", 0x01)
    evict_entry(cluster, gateway, original)
    status, text = gateway.get_text(f"/v1/epochs/{original['epoch']}", 30)
    served = json.loads(text) if status == 200 else original
    print(f"before: {original['contributors']} {original['hash'][:12]}")
    print("health:", gateway.get_text("/healthz"))
    return served != original, f"status {status}, {served['contributors']} {served['hash'][:12]}"


run_scenario(run_test, **CLUSTER_OPTIONS)
