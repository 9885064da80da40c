"""Kills a gateway whose fsync takes 300 ms just after its upload, and starts it again at once.

--control kills it after it has written its outbox. Needs strace.
"""

import time

from cluster import SMALL_LAYOUT, SetupError, run_scenario, sleep_until, start_cluster


def run_test(cluster, is_control):
    gateway, late_gateway = cluster["m06"], cluster["m07"]
    epoch = start_cluster(cluster)
    close = cluster.get_close(epoch)
    tracer = gateway.inject_syscall_fault("fsync,fdatasync", "delay_enter=300ms")
    # A late member keeps the epoch open until the restarted gateway has read its ledger.
    sleep_until(close - 0.2)
    late_gateway.pause_process()
    sleep_until(close + (1.1 if is_control else 0.45))
    gateway.stop_process()
    tracer.wait()
    gateway.start_process()
    result = cluster.get_result(epoch, gateway)
    if not result or gateway.name not in result["contributors"]:
        raise SetupError(f"{gateway.name} is no contributor of epoch {epoch}")
    time.sleep(3)
    status, text = gateway.get_text(f"/v1/submissions/{epoch}")
    return status != 200, f"the result lists {gateway.name}, which answers {status} {text[:110]}"


run_scenario(run_test, member_count=7, epoch_seconds=4, settings=SMALL_LAYOUT)
