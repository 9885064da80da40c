"""Upgrades a test cluster with generated scans and floods, and compares its results, history, events and backup.

SODALIS_OLD_BINARY is the old release. It exits with 1 for a difference, and with 2 if the set-up fails.
"""

import json
import os
import subprocess
import time

from consortium_harness import BASE_PORT, BINARY, OPENER, log, poll_until, run_scenario, wait_until

OLD_BINARY = os.environ["SODALIS_OLD_BINARY"]


def run_upgrade(consortium):
    directory, errors = consortium.root / "cluster", []

    def start_cluster(binary, *options):
        (directory / "cluster.json").unlink(missing_ok=True)
        child = subprocess.Popen([binary, "cluster", "up", "--dir", directory, *options], stdout=subprocess.DEVNULL)
        children.append(child)
        wait_until((directory / "cluster.json").exists, 60, "cluster.json")
        time.sleep(0.2)
        return next(it for it in json.loads((directory / "cluster.json").read_text())["processes"] if it["role"] == "gateway")

    def read_text(path):
        try:
            return OPENER.open(f"http://{gateway['http_addr']}{path}", timeout=20).read().decode()
        except OSError:
            return ""

    def generate_traffic(binary, seed):
        options = ["--cluster", directory, "--epochs", "3", "--scenario", "light", "--records-per-second", "2000", "--stateless", "--seed", seed]
        subprocess.run([binary, "generate", *options], check=True, stdout=subprocess.DEVNULL)
        time.sleep(4)

    children = []
    try:
        gateway = start_cluster(OLD_BINARY, "--members", "6", "--epoch-seconds", "5", "--collectors-per-member", "2", "--base-port", str(BASE_PORT))
        generate_traffic(OLD_BINARY, "1")
        old_results = [json.loads(line) for line in read_text("/v1/epochs?after=0").splitlines()]
        old_events, old_list = read_text("/v1/events"), json.loads(read_text("/v1/blocklist"))["entries"]
        children[0].terminate()
        children[0].wait()
        for path in directory.glob("gateways/*/config.toml"):
            if "expected_collectors" not in path.read_text():
                path.write_text(f'expected_collectors = ["{path.parent.name}-c1"]\n' + path.read_text())
        gateway = start_cluster(BINARY)
        new_list = json.loads(wait_until(lambda: read_text("/v1/blocklist"), 30, "blocklist"))["entries"]
        old_actions, new_actions = ({it["prefix"]: it["action"] for it in entries} for entries in (old_list, new_list))
        if old_actions != new_actions:
            errors.append(f"blocklist: {set(old_actions.items()) ^ set(new_actions.items())}")
        generate_traffic(BINARY, "2")
        text = read_text("/v1/epochs?after=0")
        new_results = [json.loads(line) for line in text.splitlines()]
        for old, new in zip(old_results, new_results):
            errors += [f"{key} of epoch {old['epoch']}" for key in old if old[key] != new.get(key)]
        if new_results[-1]["status"] != "published":
            errors.append(read_text(f"/v1/submissions/{new_results[-1]['epoch']}")[-300:])
        if not read_text("/v1/events").startswith(old_events):
            errors.append("events")
        errors += [f"history of {it}" for it in list(old_actions)[::10] if not poll_until(lambda it=it: it in read_text(f"/v1/history/{it.split('/')[0]}"), 3)]
        (directory / "results.jsonl").write_text(text)
        log(consortium.run_command("a", "verify", directory / "results.jsonl", "--consortium", directory / "consortium.toml").stdout)
        log(consortium.run_command("a", "backup", "--config", gateway["command"][-1], "--output", "backup").stdout)
        log(len(old_results), "old results,", len(old_list), "entries;", [(it["status"], len(it["partial_contributors"]), len(it.get("sources", []))) for it in new_results])
    finally:
        for child in children:
            child.terminate()
            child.wait()
    return bool(errors), errors


run_scenario(run_upgrade)
