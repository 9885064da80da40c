"""Sends IPv4 and IPv6 scans and floods during the episodes of combined_faults.py, and checks the record.

Needs root and a C compiler. --control injects no fault.
The episode `gateway` is off by default: its duplicate gets no traffic, so the checker reports the
expected `foreign_submission` alarms and that member's missing votes. The episode `corruption` can
make a node abort in redb, which the checker reports as an exit.
"""

import argparse
import collections
import itertools
import json
import pickle
import random
import subprocess
import time
from pathlib import Path

import combined_faults
import history_check
import traffic
from cluster import BINARY, run_scenario, start_thread, wait_until
from history_recording import follow_results, poll_gateway, watch_processes
from wall_clock import set_wall_offset

SETTINGS = (
    '[detection]\nscan_window_seconds = 24\n[layout]\nipv4_scope = "32.0.0.0/3"\n'
    'ipv4_shard_count = 4\nipv4_row_capacity = 4096\nipv6_scope = "2a00::/16"\n'
    "ipv6_row_capacity = 4096\nmax_probed_port = 1023\n"
)
RECOVERY_TIMEOUT_SECONDS = 60


def find_complete_result(cluster, first_epoch):
    result = cluster.gateways[0].get_json("/v1/epochs/latest?summary=true") or {}
    is_complete = len(result.get("contributors", [])) == len(cluster.gateways)
    is_recent = result.get("epoch", 0) >= first_epoch
    return is_complete and is_recent and result["status"] == "published"


def check_final_state(cluster):
    """Compares every gateway's stored ledger and submissions with what it answered earlier."""
    violations, counts = [], collections.Counter()
    streamed = {e["value"]["epoch"]: e["value"] for e in cluster.history if e["event"] == "result"}
    first_epoch, last_epoch = min(streamed), max(streamed) - 2
    acknowledged = {
        (entry["process"], entry["epoch"]): entry["value"]["submission_id"]
        for entry in cluster.history
        if entry["event"] == "submission" and entry["value"].get("state") == "acknowledged"
    }
    for gateway in cluster.gateways:
        status, text = gateway.get_text(f"/v1/epochs?after={first_epoch - 1}&limit=1000", 30)
        stored = {r["epoch"]: r for r in map(json.loads, text.splitlines())} if status == 200 else {}
        path = gateway.directory / "results.jsonl"
        path.write_text(text)
        command = [BINARY, "verify", f"--first-epoch={first_epoch}", "--consortium", cluster.root / "consortium.toml", path]
        verification = subprocess.run(command, capture_output=True, text=True, check=False)
        if verification.returncode:
            violations.append(f"{gateway.name}: verify failed: {verification.stderr}")
        for epoch in range(first_epoch, last_epoch + 1):
            result, counts["results"] = stored.get(epoch, {}), counts["results"] + 1
            if result.get("hash") != streamed[epoch]["hash"]:
                violations.append(f"{gateway.name}: the stored result of {epoch} differs")
            elif submission_id := acknowledged.get((gateway.name, epoch)):
                counts["acknowledged"] += 1
                record = gateway.get_json(f"/v1/submissions/{epoch}") or {}
                if record.get("state") != "acknowledged":
                    violations.append(f"{gateway.name}: the receipts of {epoch} are lost")
                if result["status"] != "failed" and result["submission_ids"].count(submission_id) != 1:
                    violations.append(f"{gateway.name}: {epoch} lacks an acknowledged submission")
    print("final state:", dict(counts), *violations[:10], sep="\n   ")
    return len(violations)


def select_members(cluster, count):
    """Keeps `count` evenly spaced gateways, with the first and the last. The others never start."""
    last_index = len(cluster.gateways) - 1
    cluster.gateways = [cluster.gateways[index * last_index // (count - 1)] for index in range(count)]
    cluster.processes = {process.name: process for process in cluster.nodes + cluster.gateways}


def run_load(cluster, arguments):
    random.seed(arguments.seed)
    cluster.hosts, cluster.source_labels = {}, {}
    select_members(cluster, arguments.members)
    for process in cluster.processes.values():
        path = process.directory / "config.toml"
        replacement = f'address_space = ["{traffic.EXTRA_ADDRESS_SPACE}", '
        text = path.read_text().replace("address_space = [", replacement)
        path.write_text(text.replace("../../consortium.toml", "consortium.toml"))
        set_wall_offset(process, 0)
    combined_faults.install_version(cluster, cluster.processes.values())
    start_thread(traffic.Generator(cluster, arguments.seed).run_forever)
    cluster.start_all()
    cluster.wait_for_published()
    combined_faults.save_disks(cluster.nodes)
    cluster.record("begin", window_seconds=24, members=[g.name for g in cluster.gateways])
    start_thread(watch_processes, cluster)
    for gateway in cluster.gateways:
        start_thread(follow_results, cluster, gateway)
        start_thread(poll_gateway, cluster, gateway)
    time.sleep(arguments.warm_up_seconds)
    deadline, violation_count = time.time() + arguments.seconds, 0
    for name in itertools.cycle(arguments.episodes.split(",")):
        if time.time() > deadline:
            break
        first_epoch = cluster.get_epoch()
        if not arguments.control:
            combined_faults.EPISODES[name](cluster)
        epoch, repair_time = cluster.get_epoch(), time.time()
        is_recovered = wait_until(lambda e=epoch: find_complete_result(cluster, e), RECOVERY_TIMEOUT_SECONDS)
        unhealthy = {n.name: n.get_text("/healthz") for n in cluster.nodes if not n.is_healthy()}
        results = {e["value"]["epoch"]: e["value"] for e in cluster.history if e["event"] == "result"}
        outcomes = [r.get("reason") or len(r["contributors"]) for e, r in results.items() if e >= first_epoch]
        print(name, first_epoch, outcomes, f"{time.time() - repair_time:.0f} s", unhealthy, flush=True)
        if not is_recovered:
            violation_count += 1
            print(f"no complete result within {RECOVERY_TIMEOUT_SECONDS} s of the repair")
            break
    time.sleep(5)
    processes = cluster.processes.values()
    cluster.record("end", unhealthy={p.name: p.get_text("/healthz") for p in processes if not p.is_healthy()})
    content = list(cluster.history), dict(cluster.hosts), dict(cluster.source_labels)
    if arguments.output:
        Path(arguments.output).write_bytes(pickle.dumps(content))
    violation_count += history_check.check_history(*content) + check_final_state(cluster)
    return violation_count > 0, f"{violation_count} violations"


def run_main():
    parser = argparse.ArgumentParser(description=__doc__)
    episodes = [name for name in combined_faults.EPISODES if name != "gateway"]
    defaults = {"seed": 1, "seconds": 200, "warm-up-seconds": 5, "epoch-seconds": 4, "members": 7}
    defaults |= {"voters": 3, "absent-members": 0, "output": "", "episodes": ",".join(episodes)}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    run_scenario(
        lambda cluster, _: run_load(cluster, arguments),
        isolated=not arguments.absent_members,
        member_count=arguments.members + arguments.absent_members,
        epoch_seconds=arguments.epoch_seconds,
        node_count=arguments.voters,
        voter_count=arguments.voters,
        settings=SETTINGS,
    )


run_main()
