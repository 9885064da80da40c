"""Changes the voters of group a in random ways under traffic, with interrupted and repeated commands, restarts and empty disks.

Every epoch must be published with its scanner. It ends with a restore of all groups, in which only one node of each gets the backup.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from consortium_harness import BINARY, list_hosts, log, poll_until, run_scenario, wait_until
from restore_steps import back_up_groups, restore_directory, stop_nodes

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "14"))


def run_changes(consortium):
    errors, generator = [], random.Random(int(os.environ.get("SEED", "1")))

    def send_traffic():
        while True:
            epoch = consortium.get_current_epoch() + 1
            consortium.sleep_until_epoch(epoch, 0.4)
            for member in consortium.gateways:
                consortium.send_probes(member, f"45.{epoch >> 8 & 255}.{epoch & 255}.7", 12)

    def run_group_command(*arguments):
        return consortium.run_command("a", "group", *arguments, "--config", nodes[0].config_path, check=False)

    def read_results():
        body = wait_until(lambda: (response := consortium.gateways["m1"].send_request("/v1/epochs?after=0"))[0] == 200 and response[1], 20, "results")
        return [json.loads(line) for line in body.splitlines()]

    consortium.found_consortium()
    threading.Thread(target=send_traffic, daemon=True).start()
    nodes = [node for node in consortium.nodes.values() if node.party == "a"]
    consortium.wait_for_publication()
    back_up_groups(consortium)
    for name in ("a4", "a5", "a6"):
        node = consortium.nodes[name] = consortium.create_process("aggregator", "a", name)
        consortium.set_up_node(node, "a", nodes[:3])
        node.start_process()
        nodes.append(node)
    first_epoch = consortium.wait_for_publication()["epoch"] + 1
    for _ in range(ROUND_COUNT):
        voters = generator.sample(nodes, generator.choice([3, 3, 5]))
        names, target = sorted(node.name for node in voters), generator.choice(nodes)
        fault = generator.choice(["crash", "restart", "empty"])
        child = subprocess.Popen([BINARY, "group", "set-voters", *names, "--config", nodes[0].config_path], stderr=subprocess.DEVNULL)
        time.sleep(generator.uniform(0.005, 0.06))
        child.kill()
        child.wait()
        target.stop_process(signal.SIGTERM if fault == "restart" else signal.SIGKILL)
        if fault == "empty":
            shutil.rmtree(target.directory / "data")
        target.start_process()
        is_healthy = poll_until(lambda: all(node.is_healthy() for node in nodes), 30)
        outputs = [run_group_command("set-voters", *names) for _ in range(2)]
        has_voters = poll_until(lambda names=names: sorted(line.split()[0] for line in run_group_command("list").stdout.splitlines() if "learner" not in line) == names, 10)
        log(names, fault, target.name, is_healthy, has_voters, [output.stderr for output in outputs])
        if not is_healthy or not has_voters or any(output.returncode for output in outputs):
            errors.append(f"{names} {fault} {target.name}: {[node.send_request('/healthz') for node in nodes]}")
        for node in nodes:
            consortium.write_node_config(node, "a", voters)
        learner = generator.choice([node for node in nodes if node not in voters])
        if generator.random() < 0.4:
            learner.stop_process()
            log("  removal of", learner.name, [run_group_command("remove", learner.name).stderr for _ in range(2)])
            shutil.rmtree(learner.directory / "data")
            learner.start_process()
            if not poll_until(learner.is_healthy, 20):
                errors.append(f"{learner.name} does not join again: {learner.read_log_tail(2)}")
        consortium.wait_for_publication()
    results = read_results()
    for result in results:
        epoch = result["epoch"]
        if epoch >= first_epoch and (len(result["contributors"]) != 6 or list_hosts(result) != {f"45.{epoch >> 8 & 255}.{epoch & 255}.7"}):
            errors.append(f"epoch {epoch}: {result['status']} {result.get('reason')} {result['contributors']}")
    stop_nodes(consortium)
    for gateway in consortium.gateways.values():
        gateway.stop_process()
    for node in consortium.nodes.values():
        restore_directory(node) if node.name[1] == "1" else shutil.rmtree(node.directory / "data")
        node.start_process()
    time.sleep(25)
    for gateway in consortium.gateways.values():
        gateway.start_process()
    consortium.wait_for_publication()
    shutil.rmtree(consortium.root / "a/backup")
    output = consortium.run_command("a", "backup", "--config", nodes[0].config_path, "--output", "backup", check=False)
    if read_results()[: len(results)] != results or output.returncode or "no group retains" in output.stdout:
        errors.append(f"restore: {output.stdout} {output.stderr}")
    return bool(errors), f"{len(results)} epochs, {ROUND_COUNT} changes, errors: {errors}"


run_scenario(run_changes)
