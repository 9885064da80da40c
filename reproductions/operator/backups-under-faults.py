"""Backs up a consortium that is older than its retention under crashes, interruptions and a full disk, and restores it.

It restores one gateway, one group, all groups, and everything, and compares each with what the last successful backup confirmed.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

from consortium_harness import BINARY, log, poll_until, run_scenario, wait_until

LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", "140"))
SOURCE_COUNT = 40


def read_lines(gateway, path):
    status, body = gateway.send_request(path)
    return [json.loads(line) for line in body.splitlines()] if status == 200 else []


def list_sources(epoch):
    return [f"45.{(epoch * SOURCE_COUNT + index) >> 8 & 255}.{(epoch * SOURCE_COUNT + index) & 255}.7" for index in range(SOURCE_COUNT)]


def run_backups(consortium):
    errors, counts, confirmed = [], {}, {}

    def check_condition(condition, message):
        if not condition:
            log("ERROR:", message)
            errors.append(message[:60])

    def send_traffic():
        while True:
            epoch = consortium.get_current_epoch() + 1
            consortium.sleep_until_epoch(epoch, 0.4)
            for source in list_sources(epoch):
                for member in ("m2", "m3", "m4"):
                    consortium.send_probes(member, source, 8)

    expiry = "blocklist.expiry_seconds = 30"
    consortium.found_consortium(7, node_extra='retention = "1m"', gateway_extras={"m1": expiry, "m2": expiry, "m5": f'retention = "1m"\n{expiry}'})
    threading.Thread(target=send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    gateway, reference = consortium.gateways["m1"], consortium.gateways["m2"]
    sources = {"m1": gateway, "m5": consortium.gateways["m5"], **{group: consortium.nodes[f"{group}1"] for group in "abc"}}
    disk = consortium.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", disk], check=True)

    def run_backup(party, mode="plain"):
        process, state = sources[party], {}
        if party == "m1":
            epochs = [it["epoch"] for it in read_lines(gateway, "/v1/epochs?after=0&summary=true")][:-4]
            receipts = {epoch: gateway.get_json(f"/v1/submissions/{epoch}") for epoch in epochs}
            state = {"receipts": receipts, "allowlist": gateway.get_json("/v1/allowlist"), "events": read_lines(gateway, "/v1/events")}
        if mode == "full":
            usage = os.statvfs(disk)
            (disk / "filler").write_bytes(bytes(max(0, usage.f_bavail - random.choice([0, 1, 3, 10, 30, 100])) * usage.f_frsize))
        command = [BINARY, "backup", "--config", process.config_path, "--output", disk / party]
        child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if mode == "kill":
            time.sleep(random.uniform(0.01, 0.3))
            child.kill()
        output = child.communicate()[0]
        (disk / "filler").unlink(missing_ok=True)
        counts[mode, child.returncode] = counts.get((mode, child.returncode), 0) + 1
        check_condition(mode != "plain" or child.returncode == 0, f"backup of {party}: {output}")
        if child.returncode == 0:
            epochs = set(range(first_epoch, int(re.search(r"before epoch (\d+)", output).group(1))))
            for start, end in re.findall(r"epochs (\d+) to (\d+)", output):
                epochs -= set(range(int(start), int(end) + 1))
            check_condition(confirmed.get(party, {}).get("epochs", set()) <= epochs, f"backup of {party} has lost epochs: {output}")
            confirmed[party] = {"epochs": epochs, **state}

    first_epoch = read_lines(reference, "/v1/epochs?after=0")[0]["epoch"]
    deadline = time.monotonic() + LOAD_SECONDS
    for index in range(1 << 16):
        if time.monotonic() > deadline:
            break
        node = random.choice(list(consortium.nodes.values()))
        is_killed = index % 4 == 0
        if is_killed:
            node.stop_process(signal.SIGKILL)
            gateway.send_request("/v1/allowlist", "POST", {"prefix": f"46.{index}.0.0/16", "reason": "peer"})
            counts["node crashes"] = counts.get("node crashes", 0) + 1
        # Group c's backup pauses for longer than the retention.
        for party in ["m1", "m5", "a", "b"] + ["c"] * (index < 3):
            run_backup(party, random.choice(["kill", "kill", "full", "full", "plain"]))
        if is_killed:
            node.start_process()
            wait_until(node.is_healthy, 30, "health of the restarted node")
    log(counts)

    expected_results = {}

    def check_results(step, reader, epochs):
        poll_until(lambda: epochs <= {it["epoch"] for it in read_lines(reader, "/v1/epochs?after=0")}, 15)
        results = {it["epoch"]: it for it in read_lines(reader, "/v1/epochs?after=0")}
        wrong_epochs = [epoch for epoch in epochs if results.get(epoch, {}).get("hash") != expected_results[epoch]["hash"] or results[epoch].get("sources") != expected_results[epoch].get("sources")]
        check_condition(not wrong_epochs, f"{step}: {len(wrong_epochs)} of {len(epochs)} results are missing or differ")

    groups = list(consortium.nodes.values())
    for step, processes in [("gateway", [gateway]), ("group", groups[:3]), ("groups", groups), ("all", groups + list(consortium.gateways.values()))]:
        for party in ["c", "b", "a", "m5", "m1"]:
            run_backup(party)
        expected_results |= {it["epoch"]: it for it in read_lines(reference, "/v1/epochs?after=0")}
        time.sleep(0 if step == "all" else 3)
        for process in processes:
            process.stop_process(signal.SIGKILL)
        for process in processes:
            shutil.rmtree(process.directory / "data")
            if process.party in sources:
                shutil.copytree(disk / process.party, process.directory / "data")
        for process in processes:
            process.start_process()
        consortium.wait_for_publication(5, timeout=90)
        state = confirmed["m1"]
        check_results(step, gateway, state["epochs"])
        lost_epochs = [epoch for epoch, it in state["receipts"].items() if it and gateway.get_json(f"/v1/submissions/{epoch}") != it]
        check_condition(not lost_epochs, f"{step}: receipts of {lost_epochs}")
        check_condition(gateway.get_json("/v1/allowlist") == state["allowlist"], f"{step}: allowlist")
        events = {it["id"]: it for it in read_lines(gateway, "/v1/events")}
        check_condition(all(events.get(it["id"]) == it for it in state["events"]), f"{step}: events")

        def is_feed_consistent():
            prefixes = set()
            for event in read_lines(gateway, "/v1/events"):
                if event["type"] in ("source_listed", "source_expired"):
                    (prefixes.add if event["type"] == "source_listed" else prefixes.discard)(event["prefix"])
            lists = [{entry["prefix"] for entry in (it.get_json("/v1/blocklist") or {"entries": []})["entries"]} for it in (gateway, reference)]
            return prefixes == lists[0] == lists[1]

        check_condition(poll_until(is_feed_consistent, 15), f"{step}: the feed and the blocklists differ")
        log(step, len(state["epochs"]), "results,", len(state["receipts"]), "receipts,", len(state["events"]), "events,", len(state["allowlist"]), "exemptions")

    # A gateway with the default retention shows everything that another party's backup has.
    reader = consortium.gateways["m7"]
    for party in ("m5", "a", "b", "c"):
        reader.stop_process()
        shutil.rmtree(reader.directory / "data")
        shutil.copytree(disk / party / "ledger", reader.directory / "data/ledger")
        reader.start_process()
        check_results(f"backup of {party}", reader, confirmed[party]["epochs"])
        log(f"backup of {party}:", len(confirmed[party]["epochs"]), "results")
    for epoch, result in expected_results.items():
        hosts = {host[:-3] for source in result.get("sources", []) for host in source["hosts"]}
        check_condition(hosts <= set(list_sources(epoch)), f"epoch {epoch} has other sources")
    log("temporary files:", sum(1 for _ in disk.glob("**/.tmp*")))
    subprocess.run(["umount", "--lazy", disk], check=True)
    return bool(errors), f"{len(expected_results)} epochs, errors: {errors}"


if "SODALIS_TEST_NAMESPACE" not in os.environ:
    os.environ["SODALIS_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_scenario(run_backups, epoch_seconds=1)
