"""Upgrades a consortium with versions and a separate collector by CHANGELOG.md, and restores its old backups.

SODALIS_OLD_BINARY is the old release. A pending version starts PENDING_SECONDS after the stop, and the upgrade takes DOWN_SECONDS.
"""

import ipaddress
import json
import os
import shutil
import struct
import threading
import time

import consortium_harness
from consortium_harness import log, poll_until, run_scenario, wait_until

NEW_BINARY, OLD_BINARY = consortium_harness.BINARY, os.environ["SODALIS_OLD_BINARY"]
PENDING_SECONDS, DOWN_SECONDS = int(os.environ.get("PENDING_SECONDS", "15")), int(os.environ.get("DOWN_SECONDS", "2"))
FIELDS = [(8, 4), (12, 4), (7, 2), (11, 2), (4, 1), (6, 1), (2, 4), (1, 4)]


def encode_ipfix(set_id, payload):
    return struct.pack("!HHIIIHH", 10, 20 + len(payload), int(time.time()), 0, 1, set_id, 4 + len(payload)) + payload


def read_lines(gateway, path):
    status, body = gateway.send_request(path)
    return [json.loads(line) for line in body.splitlines()] if status == 200 else []


def is_subset(old, new):
    if isinstance(old, dict):
        return isinstance(new, dict) and all(key in new and is_subset(value, new[key]) for key, value in old.items())
    return old == new


def run_upgrade(consortium):
    errors, flags = [], {"sends_template": True}

    def check_condition(condition, message):
        if not condition:
            log("ERROR:", message)
            errors.append(message[:60])

    consortium_harness.BINARY = OLD_BINARY
    collector = consortium.create_process("collector", "m1", "edge1")
    consortium.found_consortium(gateway_extras={"m1": f'collector_listen = "{collector.address}"'})
    gateway = consortium.gateways["m1"]
    consortium.issue_keys(collector)
    consortium.copy_history(collector)
    collector.config_path.write_text(
        f'gateway = "{collector.address}"\nconsortium = "consortium.toml"\nkey_directory = "keys"\ndata_directory = "data"\n'
        f'http_listen = "127.0.0.1:{collector.http_port}"\n[collector]\nlisten = ["127.0.0.1:{collector.flow_port}"]\n'
    )
    collector.start_process()

    def send_traffic():
        while True:
            epoch = consortium.get_current_epoch() + 1
            consortium.sleep_until_epoch(epoch, 0.4)
            source = int(ipaddress.ip_address(f"45.{epoch >> 8 & 255}.{epoch & 255}.7"))
            for member in ("m1", "m2", "m3"):
                target = ("127.0.0.1", (collector if member == "m1" else consortium.gateways[member]).flow_port)
                if flags["sends_template"]:
                    template = struct.pack("!HH", 256, len(FIELDS)) + b"".join(struct.pack("!HH", *field) for field in FIELDS)
                    consortium.socket.sendto(encode_ipfix(2, template), target)
                network = consortium.gateways[member].network
                records = [struct.pack("!IIHHBBII", source, int(network[index + 1]), 40000, 23, 6, 2, 1, 40) for index in range(12)]
                consortium.socket.sendto(encode_ipfix(256, b"".join(records)), target)

    threading.Thread(target=send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    for prefix in ("46.200.0.0/16", "46.201.0.0/16", "2a00:1::/32", "46.202.0.9"):
        consortium.run_command("m1", "allowlist", "add", prefix, "--reason", "peer", "--config", gateway.config_path, check=False)

    def rotate_key(party, start_in=None):
        consortium.run_command(party, "keys", "rotate")
        for process in consortium.processes:
            if process.party == party:
                consortium.issue_keys(process)
        return consortium.change_configuration(consortium.get_public_path(party), start_in=start_in, is_installed_by_members=True)

    consortium.sleep_until_epoch(rotate_key("a") + 5)
    pending_epoch = rotate_key("b", PENDING_SECONDS + 4)
    time.sleep(3)

    def read_state():
        results = read_lines(gateway, "/v1/epochs?after=0")
        receipts = {it["epoch"]: gateway.get_json(f"/v1/submissions/{it['epoch']}") for it in results[:-2]}
        return results, receipts, gateway.get_json("/v1/allowlist"), read_lines(gateway, "/v1/events")

    def compare_state(step, state):
        results, receipts, allowlist, events = state
        new_results = {it["epoch"]: it for it in read_lines(gateway, "/v1/epochs?after=0")}
        for result in results:
            check_condition(is_subset(result, new_results.get(result["epoch"])), f"{step}: result {result} {new_results.get(result['epoch'])}")
        for epoch, receipt in receipts.items():
            new_receipt = gateway.get_json(f"/v1/submissions/{epoch}")
            check_condition(not receipt or is_subset(receipt, new_receipt), f"{step}: receipt {epoch} {str(new_receipt)[:200]}")
        check_condition(gateway.get_json("/v1/allowlist") == allowlist, f"{step}: allowlist")
        check_condition(not any(it.get_json("/v1/alarms") for it in consortium.gateways.values()), f"{step}: alarms")
        new_events = read_lines(gateway, "/v1/events")
        check_condition(new_events[: len(events)] == events, f"{step}: events")
        (consortium.root / "results.jsonl").write_text(gateway.send_request("/v1/epochs?after=0")[1])
        output = consortium.run_command("a", "verify", "../results.jsonl", "--consortium", gateway.directory / "data/consortium.toml", check=False)
        check_condition(output.returncode == 0, f"{step}: verify {output.stderr}")
        hosts = {host for it in new_results.values() for source in it.get("sources", []) for host in source["hosts"]}
        listed = {it["prefix"] for it in (gateway.get_json("/v1/blocklist") or {"entries": []})["entries"]}
        check_condition(hosts <= listed, f"{step}: blocklist lacks {hosts - listed}")
        announced = [it["prefix"] for it in new_events if it["type"] == "source_listed"]
        check_condition(len(hosts - set(announced)) <= 1 and len(set(announced)) == len(announced), f"{step}: listings {hosts - set(announced)} {len(announced)}")
        for host in sorted(hosts)[:3]:
            check_condition(host in gateway.send_request(f"/v1/history/{host[:-3]}")[1], f"{step}: history of {host}")
        log(step, len(results), "results,", sum(map(bool, receipts.values())), "receipts,", len(events), "events;", *(
            it.get("reason") or f"{it['status'][0]}{len(it['contributors'])}-{len(it.get('partial_contributors', []))}s{len(it.get('sources', []))}"
            for it in list(new_results.values())[len(results) - 1 :]))

    backup_state = read_state()
    for process in (gateway, consortium.nodes["a1"]):
        log(consortium.run_command(process.party, "backup", "--config", process.config_path, "--output", consortium.root / process.party / "backup").stdout)
    state = read_state()
    flags["sends_template"] = False
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        output = consortium.run_command(process.party, "config", "check", process.config_path, check=False)
        check_condition(output.returncode == 0, f"config check of {process.name}: {output.stderr}")
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, float(os.environ.get("STOP_FRACTION", "0.5")))
    for process in consortium.processes:
        process.child.terminate()
    for process in consortium.processes:
        process.child.wait()
    if "0.1.0" in consortium_harness.subprocess.check_output([OLD_BINARY, "--version"], text=True):
        gateway.config_path.write_text('expected_collectors = ["edge1"]\n' + gateway.config_path.read_text())
    time.sleep(DOWN_SECONDS)
    for process in consortium.processes:
        process.start_process()
    wait_until(lambda: consortium.run_command("m1", "status", "--config", gateway.config_path, check=False).returncode == 0, 60, "status")
    consortium.sleep_until_epoch(pending_epoch + 1)
    consortium.wait_for_publication()
    compare_state("upgrade", state)
    log(gateway.get_json(f"/v1/submissions/{consortium.get_current_epoch() - 2}")["losses"])
    settings = 'timing.upload_offset_ms = 150\nlayout = { ipv6_scope = "default", ipv4_shard_count = "default" }\n'
    consortium.sleep_until_epoch(consortium.change_configuration(settings=settings) + 1)
    consortium.wait_for_publication()
    compare_state("new defaults", state)

    flags["sends_template"] = True
    shutil.copytree(consortium.root / "m1/backup", consortium.root / "m1/extended")
    extended_state = read_state()
    log(consortium.run_command("m1", "backup", "--config", gateway.config_path, "--output", "extended").stdout)
    group = [node for node in consortium.nodes.values() if node.party == "a"]
    steps = [("old backup", [gateway], "backup", backup_state), ("extended backup", [gateway], "extended", extended_state), ("group", group, "backup", extended_state)]
    for step, processes, name, expected_state in steps:
        for process in processes:
            process.stop_process()
            shutil.rmtree(process.directory / "data")
            shutil.copytree(consortium.root / process.party / name, process.directory / "data")
        for process in processes:
            process.start_process()
        consortium.wait_for_publication()
        if not (consortium.root / "m1" / name / "submissions-v1").exists():
            expected_state = (expected_state[0], {}, *expected_state[2:])
        compare_state(step, expected_state)
    for process in consortium.processes:
        check_condition(poll_until(process.is_healthy, 10), f"health of {process.name}: {process.send_request('/healthz')}")
    log({line[28:150] for process in consortium.processes for line in process.read_log().splitlines() if "ERROR" in line or "corrupt" in line or "damaged" in line})
    return bool(errors), errors


run_scenario(run_upgrade)
