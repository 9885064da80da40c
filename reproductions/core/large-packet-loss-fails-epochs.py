"""A path drops packets of over 1,400 bytes without an ICMP error, and epochs are late or fail although a tunnel would work.

The argument selects the path: `groups` is between groups a and b; `node` (default) is between the
last node of each group and the processes outside its group; `gateway` is between m01 and groups a and b.
`--control` drops all packets of the same path, which is then tunnelled.
"""

import sys
import time

from cluster import run_scenario, sleep_until, start_cluster

EPOCH_COUNT = 4
# A tunnel opens after about 0.6 s, and an epoch on a tunnelled path takes about 0.5 s.
MAX_LATENCY_SECONDS = 4
MODE = next((argument for argument in sys.argv[1:] if not argument.startswith("-")), "node")


def list_paths(cluster):
    first, second, _ = groups = [cluster.get_group(group) for group in "abc"]
    everyone = cluster.processes.values()
    return {
        "groups": [(first, second)],
        "gateway": [(cluster.gateways[:1], first + second)],
        "node": [(nodes[-1:], [p for p in everyone if p not in nodes]) for nodes in groups],
    }[MODE]


def drop_packets(cluster, condition):
    rules = ""
    for path in list_paths(cluster):
        sides = [", ".join(process.host for process in side) for side in path]
        for sources, targets in (sides, sides[::-1]):
            rules += f"ip saddr {{ {sources} }} ip daddr {{ {targets} }} {condition} drop\n"
    table = f"table ip links {{\nchain c {{\ntype filter hook forward priority 0;\n{rules}}}\n}}\n"
    cluster.run_on_bridge("nft", "-f", "-", input=table)


def run_test(cluster, is_control):
    first_epoch = start_cluster(cluster)
    drop_packets(cluster, "" if is_control else "ip length > 1400")
    violation_count, observer = 0, cluster.gateways[-1]
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
        sleep_until(cluster.get_close(epoch))
        result = cluster.get_result(epoch, observer, 30) or {"status": "missing", "contributors": []}
        member_count, seconds = len(result["contributors"]), time.time() - cluster.get_close(epoch)
        print(epoch, result["status"], result.get("reason"), f"members={member_count} at {seconds:.1f} s")
        violation_count += result["status"] != "published" or member_count < len(cluster.gateways) or seconds > MAX_LATENCY_SECONDS
    tunnel_count = sum((p.directory / "log").read_text().count("use a tunnel through") for p in cluster.processes.values())
    return violation_count > 0, f"{violation_count} of {EPOCH_COUNT} epochs failed, lack a member or took over {MAX_LATENCY_SECONDS} s; {tunnel_count} tunnels opened"


run_scenario(run_test, member_count=6, node_count=5, isolated=True)
