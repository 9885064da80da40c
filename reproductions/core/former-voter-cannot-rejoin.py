"""Replaces voter a1 as the manual says, and then adds a1 again as a non-voter with an empty disk at a new address.

The running voters send Raft calls to the address in the `[voters]` of their start, so a1 never catches up.
--control adds it at its old address.
"""

import re
import signal

from cluster import BASE_PORT, BINARY, SMALL_LAYOUT, run_scenario, start_cluster, wait_until

JOIN_TIMEOUT_SECONDS = 25


def run_test(cluster, is_control):
    start_cluster(cluster)
    node, *voters = cluster.get_group("a")

    def run_group_command(*arguments):
        return voters[0].run_command(BINARY, "group", *arguments, "--config", voters[0].directory / "config.toml").stdout

    run_group_command("set-voters", *(voter.name for voter in voters))
    node.stop_process(signal.SIGTERM)
    run_group_command("remove", node.name)
    table = "[voters]\n" + "".join(f'{voter.name} = "{voter.host}:{voter.port}"\n' for voter in voters)
    for process in (node, *voters):
        path = process.directory / "config.toml"
        text = path.read_text().split("[voters]")[0] + table
        path.write_text(text if is_control else re.sub(f':{node.port}"', f':{BASE_PORT + 90}"', text))
    node.erase_disk()
    node.start_process()
    is_healthy = wait_until(node.is_healthy, JOIN_TIMEOUT_SECONDS)
    print(run_group_command("list"), *(node.directory / "log").read_text().splitlines()[-3:], sep="\n")
    return not is_healthy, f"/healthz of {node.name} answers {node.get_text('/healthz')}"


run_scenario(run_test, member_count=5, epoch_seconds=2, node_count=4, settings=SMALL_LAYOUT)
