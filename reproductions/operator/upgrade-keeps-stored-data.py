"""Upgrades a consortium with a handover, a replaced voter, a revoked authority, an alarm, a webhook and floods, and compares all stored data.

SODALIS_OLD_BINARY is the old release. STOP_FRACTION is the stop's position in its epoch, and STOP_SIGNAL its signal.
STALLED_GROUP stops that group 5 s before the others. With --control, the old release is restarted instead.
"""

import http.server
import ipaddress
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time

import consortium_harness
from consortium_harness import (
    BASE_PORT,
    IS_CONTROL,
    list_hosts,
    log,
    poll_until,
    run_scenario,
    wait_until,
)

OLD_BINARY = os.environ["SODALIS_OLD_BINARY"]
NEW_BINARY = OLD_BINARY if IS_CONTROL else consortium_harness.BINARY
HAS_EVENTS = "0.1.0" not in subprocess.check_output([OLD_BINARY, "--version"], text=True)
REPORTERS, WEBHOOK_PORT = ("m1", "m2", "m4"), BASE_PORT + 500


def encode_flood(sources, destination, protocol, port, packet_count):
    """Encodes one NetFlow v5 record of 1 s for each of `sources`."""
    uptime = int(time.monotonic() * 1000) % 2**31 + 2000
    header = struct.pack("!HHIIIIBBH", 5, len(sources), uptime, int(time.time()), int(time.time() % 1 * 1e9), 0, 0, 1, 0x4001)
    return header + b"".join(
        struct.pack("!IIIHHIIIIHHxBBBHHBBxx", int(ipaddress.ip_address(source)), destination, 0, 1, 2, packet_count, packet_count * 60,
                    uptime - 1000, uptime, 40000, port, 2 if protocol == 6 else 0, protocol, 0, 0, 0, 0, 0)
        for source in sources
    )


def read_lines(gateway, path):
    body = poll_until(lambda: (response := gateway.send_request(path))[0] == 200 and [response[1]], 10) or [""]
    return [json.loads(line) for line in body[0].splitlines()]


def list_differences(old, new, path=""):
    if isinstance(old, dict) and isinstance(new, dict):
        return [it for key, value in old.items() for it in list_differences(value, new.get(key), f"{path}.{key}")]
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return [it for pair in zip(old, new) for it in list_differences(*pair, f"{path}[]")]
    return [] if old == new else [f"{path}: {str(old)[:150]} became {str(new)[:150]}"]


def run_upgrade(consortium):
    errors, deliveries, floods = [], [], {"steady": (10, 6, 20000), "steady udp": (11, 17, 20000)}

    def check_condition(condition, message):
        if not condition:
            log("ERROR:", message)
            errors.append(message[:70])

    class WebhookHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            deliveries.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), WebhookHandler).serve_forever, daemon=True).start()
    consortium_harness.BINARY = OLD_BINARY
    collector = consortium.create_process("collector", "m1", "edge1")
    first_extra = f'collector_listen = "{collector.address}"\n' + (f'webhooks = [{{ url = "http://127.0.0.1:{WEBHOOK_PORT}/" }}]' if HAS_EVENTS else "")
    consortium.found_consortium(7, gateway_extras={"m1": first_extra, "m2": 'retention = "2m"\nblocklist.expiry_seconds = 30'})
    gateway = consortium.gateways["m1"]
    consortium.issue_keys(collector)
    consortium.copy_history(collector)
    collector.config_path.write_text(
        f'gateway = "{collector.address}"\nconsortium = "consortium.toml"\nkey_directory = "keys"\ndata_directory = "data"\n'
        f'http_listen = "127.0.0.1:{collector.http_port}"\n[collector]\nlisten = ["127.0.0.1:{collector.flow_port}"]\n'
    )
    collector.start_process()

    def get_flow_port(member):
        return (collector if member == "m1" else consortium.gateways[member]).flow_port

    def send_probes(source, probe_count, first_index=1):
        for member in REPORTERS:
            consortium.send_probes(member, source, probe_count, first_index, flow_port=get_flow_port(member))

    def send_traffic():
        while True:
            time.sleep(1 - (time.time() - 0.45) % 1)
            epoch = consortium.get_current_epoch()
            if int(time.time()) % 2:
                send_probes(f"45.{100 + (epoch >> 8 & 63)}.{epoch & 255}.7", 12)
                send_probes("45.9.9.9", 12)
            for index, protocol, packet_count in list(floods.values()):
                for member in REPORTERS:
                    destination = int(consortium.gateways[member].network[0]) + (128 + index << 8) + 5
                    datagram = encode_flood([f"45.{index}.{host * 16}.1" for host in range(12)], destination, protocol, 8000, packet_count)
                    consortium.socket.sendto(datagram, ("127.0.0.1", get_flow_port(member)))

    threading.Thread(target=send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    for prefix, options in (("46.200.0.0/16", []), ("2a00:1::/32", ["--expires", "1h"]), ("46.202.0.9", ["--expires", "7d"])):
        consortium.run_command("m1", "allowlist", "add", prefix, "--reason", 'peer "ü"', *options, "--config", gateway.config_path)
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, 0.5)
    send_probes("45.1.1.1", 2, 1)

    # A second process with the key of m3 causes a foreign_submission alarm.
    original, duplicate = consortium.gateways["m3"], consortium.create_process("gateway", "m3", "duplicate")
    duplicate.network = original.network
    consortium.set_up_gateway(duplicate)
    original.stop_process()
    original.config_path.write_text("submission.upload_offset_ms = 600\n" + original.config_path.read_text())
    original.start_process()
    duplicate.start_process()

    voters = [consortium.nodes["a2"], consortium.nodes["a3"], consortium.create_process("aggregator", "a", "a4")]
    consortium.set_up_node(voters[2], "a", [consortium.nodes[f"a{index}"] for index in (1, 2, 3)])
    voters[2].start_process()
    wait_until(voters[2].is_healthy, 30, "a4")
    consortium.run_command("a", "group", "set-voters", "a2", "a3", "a4", "--config", voters[0].config_path)
    old_voter = consortium.nodes.pop("a1")
    old_voter.stop_process()
    consortium.nodes["a4"] = voters[2]
    wait_until(lambda: consortium.run_command("a", "group", "remove", "a1", "--config", voters[0].config_path, check=False).returncode == 0, 20, "removal")
    for node in voters:
        consortium.write_node_config(node, "a", voters)
    wait_until(lambda: original.get_json("/v1/alarms"), 20, "alarm")
    duplicate.stop_process()

    successors = consortium.create_group("d", "c")
    shutil.copy(consortium.root / "a/consortium.toml", consortium.root / "d")
    for name in ("c1", "c2", "c3"):
        consortium.nodes.pop(name).stop_process()
    consortium.operators["c"] = "d"
    consortium.run_command("m1", "keys", "rotate", "--authority")
    arguments = (consortium.get_public_path("d"), consortium.get_public_path("m1"), "--replace-group", "c", "--remove", "m7")
    first_epoch = consortium.change_configuration(*arguments, is_installed_by_members=True)
    for node in successors:
        consortium.set_up_node(node, "c", successors)
        node.start_process()
    consortium.sleep_until_epoch(first_epoch + 1)
    consortium.gateways.pop("m7").stop_process()
    for process in (gateway, collector):
        consortium.issue_keys(process)
        consortium.copy_history(process)
        process.restart_process()
    consortium.wait_for_publication(timeout=60)
    floods["across"] = (12, 17, 80000)
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 3)
    consortium.run_command("b", "keys", "rotate")
    for name in ("b1", "b2", "b3"):
        consortium.issue_keys(consortium.nodes[name])
    settings = "detection.scan_window_seconds = 500\n" if os.environ.get("PENDING_SETTINGS") else None
    pending_epoch = consortium.change_configuration(consortium.get_public_path("b"), settings=settings, start_in=26, is_installed_by_members=True)
    send_probes("45.1.1.1", 1, 3)
    time.sleep(3)

    def read_state(member):
        process = consortium.gateways[member]
        results = {it["epoch"]: it for it in read_lines(process, "/v1/epochs?after=0")}
        for result in results.values():
            if result["status"] == "failed":
                del result["signatures"], result["reason"]
        receipts = {epoch: process.get_json(f"/v1/submissions/{epoch}") for epoch in list(results)[:-1]}
        state = {"results": results, "receipts": {epoch: it for epoch, it in receipts.items() if it}, "allowlist": process.get_json("/v1/allowlist")}
        state["alarms"] = {it["entry"]["epoch"]: it for it in process.get_json("/v1/alarms")}
        if HAS_EVENTS:
            state["events"] = {it["id"]: it for it in read_lines(process, "/v1/events")}
            hosts = sorted({host for it in list(results.values())[:-3] for host in list_hosts(it) if host.endswith(".7")})
            state["history"] = {host: (process.get_json(f"/v1/history/{host}") or {}) for host in hosts}
            for history in state["history"].values():
                history.pop("searched", None)
        return state

    def compare_states(step, states, omitted_parts=()):
        for member, state in states.items():
            new_state = read_state(member)
            differences = list_differences({key: value for key, value in state.items() if key not in omitted_parts}, new_state)
            check_condition(not differences, f"{step}: {member}: {len(differences)} differences: {differences[:4]}")
            for epoch, receipt in new_state["receipts"].items():
                result = new_state["results"][epoch]
                is_counted = result["status"] == "failed" or member in result["contributors"]
                check_condition(receipt["state"] != "acknowledged" or is_counted, f"{step}: {member} is acknowledged, but not in epoch {epoch}")
            check_condition(new_state["alarms"].keys() == state["alarms"].keys() or "alarms" in omitted_parts, f"{step}: alarms of {member}")
        (consortium.root / "results.jsonl").write_text(gateway.send_request("/v1/epochs?after=0")[1])
        log(step, consortium.run_command("a", "verify", "../results.jsonl", "--consortium", gateway.directory / "data/consortium.toml").stdout.splitlines()[0])

    backup_states = {member: read_state(member) for member in consortium.gateways}
    for process in (*consortium.gateways.values(), *(consortium.nodes[name] for name in ("a2", "b1", "d1"))):
        consortium.run_command(process.party, "backup", "--config", process.config_path, "--output", consortium.root / process.party / "backup")
    log("old backup:", sorted(it.name for it in (consortium.root / "m3/backup").iterdir()))
    states = {member: read_state(member) for member in consortium.gateways}
    log({member: {key: len(value) for key, value in state.items()} for member, state in states.items() if member < "m4"})
    old_value = gateway.get_json("/v1/status").get("blocklist_value")
    old_entries = {it["prefix"]: it for it in gateway.get_json("/v1/blocklist")["entries"]}
    consortium_harness.BINARY = NEW_BINARY
    processes = [it for it in consortium.processes if it.is_running()]
    for process in processes:
        output = consortium.run_command(process.party, "config", "check", process.config_path, check=False)
        check_condition(output.returncode == 0, f"config check of {process.name}: {output.stderr}")
    if os.environ.get("STALLED_GROUP"):
        for process in processes:
            if process.party == os.environ["STALLED_GROUP"]:
                process.child.terminate()
        time.sleep(5)
    stop_epoch = consortium.get_current_epoch() + 2
    consortium.sleep_until_epoch(stop_epoch - 2, 0.8)
    send_probes("45.1.1.1", 1, 4)
    consortium.sleep_until_epoch(stop_epoch, float(os.environ.get("STOP_FRACTION", "0.5")))
    for process in processes:
        process.child.send_signal(getattr(signal, os.environ.get("STOP_SIGNAL", "SIGTERM")))
    for process in processes:
        process.child.wait()
    if not HAS_EVENTS and not IS_CONTROL:
        gateway.config_path.write_text('expected_collectors = ["edge1"]\n' + gateway.config_path.read_text())
    time.sleep(2)
    for process in processes:
        process.start_process()
    wait_until(lambda: consortium.run_command("m1", "status", "--config", gateway.config_path, check=False).returncode == 0, 60, "status")
    consortium.wait_for_publication()
    floods["after"] = (13, 17, 80000)
    consortium.sleep_until_epoch(probe_epoch := consortium.get_current_epoch() + 1, 0.5)
    send_probes("45.1.1.1", 1, 5)
    send_probes("45.2.2.2", 1, 5)
    hosts = list_hosts(consortium.find_result(probe_epoch))
    # See upgrade-loses-scan-window.py for 0.1.0.
    check_condition(("45.1.1.1" in hosts or not HAS_EVENTS) and "45.2.2.2" not in hosts, f"scan window: {sorted(hosts)}")
    new_entries = {it["prefix"]: it for it in gateway.get_json("/v1/blocklist")["entries"]}
    differences = list_differences({key: it for key, it in old_entries.items() if key.endswith(".7/32")}, new_entries)
    check_condition(not differences and old_entries.keys() <= new_entries.keys(), f"blocklist: {differences[:3]}")
    log("value", old_value, gateway.get_json("/v1/status").get("blocklist_value"))
    consortium.sleep_until_epoch(max(pending_epoch + 2, probe_epoch + 4))
    consortium.wait_for_publication()
    compare_states("upgrade", states)
    if HAS_EVENTS:
        for member in consortium.gateways:
            ids = [it["id"] for it in read_lines(consortium.gateways[member], "/v1/events")]
            check_condition(ids == list(range(ids[0], ids[0] + len(ids))), f"event ids of {member} are not consecutive")
        delivered_ids = [it["id"] for delivery in deliveries for it in delivery["events"]]
        is_complete = sorted(set(delivered_ids)) == list(range(delivered_ids[0], delivered_ids[-1] + 1))
        check_condition(is_complete and len(delivered_ids) - len(set(delivered_ids)) < 5 and not any(it["compacted"] for it in deliveries), "webhook")
    results = read_lines(gateway, "/v1/epochs?after=0")
    count = sum("45.9.9.9" in list_hosts(it) for it in results)
    log("releases of 45.9.9.9:", count, *(consortium.gateways[it].send_request("/v1/history/45.9.9.9")[1][:700] for it in ("m1", "m2")))
    for result in results:
        counts = [sum(host.startswith(f"45.{index}.") for host in list_hosts(result)) for index in (10, 11, 12, 13)]
        print(f"{result['epoch'] - stop_epoch}:{result.get('reason') or result['status'][0]}{len(result['contributors'])}", *counts, end="; ")
    print()
    settings = 'timing.upload_offset_ms = 150\nlayout = { ipv6_scope = "default", ipv4_shard_count = "default" }\n'
    consortium.sleep_until_epoch(consortium.change_configuration(settings=settings, is_installed_by_members=True) + 1)
    consortium.wait_for_publication()

    later_results = read_state("m1")["results"]
    for process in processes:
        process.stop_process()
    for process in processes:
        if process is not collector and process.party != "m6":
            shutil.rmtree(process.directory / "data")
            shutil.copytree(consortium.root / process.party / "backup", process.directory / "data")
    for process in processes:
        process.start_process()
    consortium.wait_for_publication(timeout=90)
    backup_states.pop("m2")
    omitted_parts = [part for part, name in (("receipts", "submissions-v1"), ("alarms", "alarms-v1")) if not (consortium.root / "m3/backup" / name).exists()]
    compare_states("restore", backup_states, omitted_parts)
    check_condition(not list_differences(later_results, read_state("m1")["results"]), "the results since the backups differ")
    for process in processes:
        check_condition(poll_until(process.is_healthy, 10), f"health of {process.party} {process.name}: {process.send_request('/healthz')}")
    lines = (line for process in processes for line in process.read_log().splitlines())
    log({line[28:170] for line in lines if any(word in line for word in ("ERROR", "corrupt", "damaged", "starts empty", "ignoring"))})
    return bool(errors), errors


run_scenario(run_upgrade)
