"""The links to group c fail after it has signed a result. Groups a and b then lose their disks, while the gateways are down.

They must not fail the published epoch. Slow disks separate their votes from their signatures. --control blocks the links after the result.
Needs root and strace.
"""

import time

from cluster import SMALL_LAYOUT, SetupError, run_scenario, sleep_until, start_cluster, wait_until


def run_test(cluster, is_control):
    nodes, third = cluster.get_group("a") + cluster.get_group("b"), cluster.get_group("c")
    start_cluster(cluster)
    tracers = [node.inject_syscall_fault("fdatasync", "delay_enter=150ms") for node in nodes]
    epoch = cluster.get_epoch() + 3
    cluster.get_result(epoch - 1)
    latency = time.time() - cluster.get_close(epoch - 1)
    sleep_until(cluster.get_close(epoch) + latency + (0.5 if is_control else -0.15))
    hosts = [", ".join(node.host for node in group) for group in (nodes, third)]
    rule = f"ip saddr {{ {hosts[0]} }} ip daddr {{ {hosts[1]} }} drop"
    cluster.run_on_bridge("nft", "-f", "-", input=f"table ip link {{\nchain c {{\ntype filter hook forward priority 0;\n{rule}\n}}\n}}\n")
    original = cluster.get_result(epoch, timeout=0.4)
    for process in nodes:
        process.child.kill()
    time.sleep(0.05)
    for process in cluster.gateways + nodes:
        process.stop_process()
    for tracer in tracers:
        tracer.wait()
    if not original or original["status"] != "published":
        raise SetupError(f"the links failed too early, at latency={latency:.3f}")
    time.sleep(15)
    for node in nodes:
        node.erase_disk()
        node.start_process()
    cluster.run_on_bridge("nft", "delete table ip link")
    time.sleep(25)
    # This gateway has lost its disk, and shows the groups' history.
    witness = cluster["m02"]
    witness.erase_disk()
    witness.start_process()
    time.sleep(4)
    for process in cluster.gateways:
        if process is not witness:
            process.start_process()
    wait_until(lambda: witness.get_json(f"/v1/epochs/{epoch + 2}"), 40, "result after the restore")
    result = cluster.get_result(epoch, witness)
    return result["hash"] != original["hash"], f"epoch {epoch} was {original['status']}, and is {result['status']}"


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT, isolated=True)
