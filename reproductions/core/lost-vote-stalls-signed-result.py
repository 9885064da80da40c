"""Group a stops between its vote and its signature, and returns with empty disks, or with --old-disks from earlier ones.

Groups b and c have signed the result, and the ledger must continue. Slow disks separate a's vote from its signature.
--control keeps a's disks. Needs root and strace.
"""

import sys
import time

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    run_scenario,
    sleep_until,
    start_cluster,
    summarize_result,
)


def run_test(cluster, is_control):
    nodes = cluster.get_group("a")
    start_cluster(cluster)
    for node in nodes:
        node.pause_process()
        node.save_disk()
        node.resume_process()
    tracers = [node.inject_syscall_fault("fdatasync", "delay_enter=150ms") for node in nodes]
    epoch = cluster.get_epoch() + 2
    cluster.get_result(epoch - 1)
    latency = time.time() - cluster.get_close(epoch - 1)
    sleep_until(cluster.get_close(epoch) + latency - 0.1)
    for node in nodes:
        node.child.kill()
    for node, tracer in zip(nodes, tracers):
        node.stop_process()
        tracer.wait()
    if cluster.get_result(epoch, timeout=2):
        raise SetupError(f"group a stopped too late, at latency={latency:.3f}")
    for node in nodes:
        if not is_control:
            node.restore_disk() if "--old-disks" in sys.argv else node.erase_disk()
        node.start_process()
    result = cluster.get_result(epoch, timeout=60)
    return not result, f"epoch {epoch}, up to 60 s after group a returned: {summarize_result(result)}"


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
