"""Backs up a pruning consortium with interruptions and a full disk, and restores a gateway, a group and everything."""

import json
import os
import random
import signal
import subprocess
import threading
import time

from backup_cluster import (
    BINARY,
    create_cluster,
    enter_mount_namespace,
    parse_json_lines,
    require_success,
    run_sodalis,
    run_test,
)

START_TIME = time.monotonic()


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def monitor_health(cluster):
    states = {}
    while not cluster.is_stopped.wait(0.5):
        for name in ("m01", "m02", "m06"):
            status, body = cluster.send_request(name, "/healthz", 2)
            state = (status, bytes(byte for byte in body[:150] if not chr(byte).isdigit()))
            if states.get(name) != state:
                states[name] = state
                log("health", name, status, body[:200])


def read_lines(cluster, name, path):
    return parse_json_lines(cluster.send_request(name, path, 60)[1])


def compare_events(cluster, name):
    """Returns whether a consumer of the whole feed ends with the blocklist."""
    for _ in range(10):
        prefixes = set()
        for event in read_lines(cluster, name, "/v1/events"):
            if event["type"] == "source_listed":
                prefixes.add(event["prefix"])
            elif event["type"] == "source_expired":
                prefixes.discard(event["prefix"])
        blocklist = cluster.get_json(name, "/v1/blocklist")
        if blocklist and prefixes and prefixes == {entry["prefix"] for entry in blocklist["entries"]}:
            return True
        time.sleep(0.37)
    return False


def run_scenario():
    errors = []
    with create_cluster() as (cluster, directory):
        for name in [*cluster.nodes, "m06"]:
            cluster.add_settings(name, 'retention = "1m"' + ("\nblocklist.expiry_seconds = 30" if name == "m06" else ""))
        cluster.add_settings("m01", "blocklist.expiry_seconds = 30")
        threading.Thread(target=monitor_health, args=(cluster,), daemon=True).start()
        cluster.start_all()
        require_success(run_sodalis("allowlist", "add", "45.200.0.0/16", "--reason", "peer", "--config",
                                    cluster.get_config_path("m01")))
        disk = directory / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", disk], check=True)
        backup = disk / "backup"
        command = [os.path.abspath(BINARY), "backup", "--config", cluster.get_config_path("m01"), "--output", backup]
        while time.monotonic() - START_TIME < 130:
            time.sleep(5)
            mode = random.choice(["kill", "kill", "full", "full", "plain"])
            if mode == "kill":
                process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
                time.sleep(random.uniform(0.02, 0.3))
                process.kill()
                log(mode, process.wait())
                continue
            if mode == "full":
                usage = os.statvfs(disk)
                (disk / "filler").write_bytes(bytes(max(0, usage.f_bavail - random.randrange(200)) * usage.f_frsize))
            process = cluster.run_backup("m01", backup)
            (disk / "filler").unlink(missing_ok=True)
            log(mode, process.returncode, process.stdout.splitlines()[-1])
            if mode == "plain" and process.returncode:
                errors.append(process.stdout)

        def save_state():
            state = {"results": read_lines(cluster, "m01", "/v1/epochs?after=0"), "events": read_lines(cluster, "m01", "/v1/events"),
                     "allowlist": cluster.get_json("m01", "/v1/allowlist")}
            state["receipts"] = {it["epoch"]: cluster.get_json("m01", f"/v1/submissions/{it['epoch']}") for it in state["results"][:-1]}
            log(require_success(cluster.run_backup("m01", backup)).stdout, [path.name for path in backup.iterdir()])
            return state

        def check_state(step, state):
            cluster.wait_for_published("m01")
            log(step, "published")
            time.sleep(3)
            results = {it["epoch"]: it["hash"] for it in read_lines(cluster, "m01", "/v1/epochs?after=0")}
            events = {json.dumps(it, sort_keys=True) for it in read_lines(cluster, "m01", "/v1/events")}
            receipts = {epoch: it for epoch, it in state["receipts"].items() if it}
            counts = {"results": sum(results.get(it["epoch"]) != it["hash"] for it in state["results"]),
                      "events": sum(json.dumps(it, sort_keys=True) not in events for it in state["events"]),
                      "receipts": sum(cluster.get_json("m01", f"/v1/submissions/{epoch}") != it for epoch, it in receipts.items()),
                      "allowlist": cluster.get_json("m01", "/v1/allowlist") != state["allowlist"],
                      "consumer": not compare_events(cluster, "m01")}
            log(step, counts, len(results), len(events), len(receipts))
            errors.extend(f"{step}: {part}" for part, count in counts.items() if count)

        for step, names, delay in [("gateway", ["m01"], 1), ("group", cluster.nodes[:3], 1), ("nodes", cluster.nodes, 40),
                                   ("all", cluster.nodes + cluster.gateways, 1)]:
            state = save_state()
            time.sleep(0 if step == "all" else 4)
            cluster.stop_processes(names, signal.SIGKILL)
            for name in names:
                cluster.replace_data_directory(name, backup if name == "m01" or name in cluster.nodes else None)
            time.sleep(delay)
            log(step, "starts")
            cluster.start_processes(names)
            check_state(step, state)
        log(require_success(cluster.run_backup("m01", backup)).stdout)
        return bool(errors), errors


enter_mount_namespace()
run_test(run_scenario)
