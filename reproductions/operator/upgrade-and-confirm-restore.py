"""Upgrades a consortium, restores all groups from the old release's backups while a gateway is down, and confirms the restore.

It then does so without the results of that gateway, and recovers the gateway as the manual says. SODALIS_OLD_BINARY is the old release.
"""

import json
import os
import shutil
import threading
import time

import consortium_harness
from consortium_harness import list_hosts, log, poll_until, run_scenario
from restore_steps import (
    back_up_groups,
    find_publication,
    restore_directory,
    rotate_signing_key,
    start_nodes,
    stop_nodes,
)

NEW_BINARY, OLD_BINARY = consortium_harness.BINARY, os.environ["SODALIS_OLD_BINARY"]


def read_lines(gateway, path):
    body = poll_until(lambda: (response := gateway.send_request(path))[0] == 200 and response[1], 20) or ""
    return [json.loads(line) for line in body.splitlines()]


def run_restores(consortium):
    errors = []

    def check_condition(condition, message):
        if not condition:
            log("ERROR:", message)
            errors.append(message[:80])

    def send_traffic():
        while True:
            epoch = consortium.get_current_epoch() + 1
            consortium.sleep_until_epoch(epoch, 0.4)
            for member in list(consortium.gateways):
                consortium.send_probes(member, f"45.{epoch >> 8 & 255}.{epoch & 255}.7", 12)

    def confirm_restore(group):
        output = consortium.run_command(group, "group", "confirm-restore", "--config", consortium.nodes[f"{group}1"].config_path, check=False)
        check_condition(output.returncode == 0, f"confirm-restore: {output.stderr}")

    def check_gateway(step, member, expected_results, backup_name):
        gateway = consortium.gateways[member]
        check_condition(poll_until(gateway.is_healthy, 20), f"{step}: {gateway.send_request('/healthz')}")
        results = read_lines(gateway, "/v1/epochs?after=0")
        summarize_results = lambda results: [(it["hash"], list_hosts(it)) for it in results]
        check_condition(summarize_results(results[: len(expected_results)]) == summarize_results(expected_results), f"{step}: results differ")
        (consortium.root / "results.jsonl").write_text("".join(json.dumps(it) + "\n" for it in results))
        for arguments in (("verify", "../results.jsonl", "--consortium", gateway.directory / "data/consortium.toml"),
                          ("backup", "--config", gateway.config_path, "--output", backup_name), ("status", "--config", gateway.config_path)):
            output = consortium.run_command(member, *arguments, check=False)
            check_condition(output.returncode == 0 and "no group retains" not in output.stdout, f"{step}: {arguments[0]}: {output.stdout} {output.stderr}")
        hosts = {f"{host}/32" for it in results for host in list_hosts(it)}
        listed = {it["prefix"] for it in gateway.get_json("/v1/blocklist")["entries"]}
        events = {it["prefix"]: it["type"] for it in read_lines(gateway, "/v1/events") if "prefix" in it}
        announced = {prefix for prefix, kind in events.items() if kind != "source_expired"}
        check_condition(len(hosts ^ listed) <= 2 and len(listed ^ announced) <= 2, f"{step}: blocklist {hosts ^ listed}, events {listed ^ announced}")
        records = [(it, gateway.get_json(f"/v1/submissions/{it['epoch']}")) for it in results[:-2]]
        wrong = [(it["epoch"], it["status"], record["inclusion"]) for it, record in records if record and (record["inclusion"] == "included") != (it["status"] == "published" and member in it["contributors"])]
        log(step, len(results), "results;", len(listed), "entries; records that differ:", wrong, "alarms:", len(gateway.get_json("/v1/alarms")))

    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium(7)
    threading.Thread(target=send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    consortium.wait_for_publication()
    consortium.change_configuration(rotate_signing_key(consortium, "b"), start_in=12, is_installed_by_members=True)
    time.sleep(2)
    back_up_groups(consortium)
    for member, gateway in consortium.gateways.items():
        consortium.run_command(member, "backup", "--config", gateway.config_path, "--output", "backup")
    for process in consortium.processes:
        process.stop_process()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.start_process()
    consortium.wait_for_publication()
    holder, first_gateway = consortium.gateways["m7"], consortium.gateways["m1"]
    time.sleep(8)
    holder.stop_process()
    consortium.wait_for_publication(6)
    results = read_lines(first_gateway, "/v1/epochs?after=0")
    stop_nodes(consortium)
    start_nodes(consortium, "abc")
    time.sleep(4)
    stop_nodes(consortium)
    start_nodes(consortium, "")
    check_condition(not find_publication(consortium, 16, 6), "the groups do not wait for m7")
    log(consortium.run_command("a", "status", "--config", first_gateway.config_path, check=False).stdout)
    log({line[28:] for node in consortium.nodes.values() for line in node.read_log().splitlines() if "restored group waits" in line})
    for group in "aab":
        confirm_restore(group)
    consortium.nodes["a1"].restart_process()
    consortium.wait_for_publication(6)
    holder.start_process()
    consortium.wait_for_publication()
    check_gateway("confirmed restore", "m1", results, "extended")
    shutil.copytree(consortium.root / "m7/backup", consortium.root / "m7/extended")
    check_gateway("returned gateway", "m7", results, "extended")

    for process in consortium.processes:
        process.stop_process()
    for gateway in list(consortium.gateways.values())[:6]:
        restore_directory(gateway)
        gateway.start_process()
    start_nodes(consortium, "abc")
    time.sleep(8)
    confirm_restore("c")
    consortium.wait_for_publication(6)
    holder.start_process()
    check_condition(poll_until(lambda: "ledger_contradicted" in holder.send_request("/v1/status")[1], 20), "no ledger_contradicted")
    holder.stop_process()
    for name in ("ledger", "events-v1.redb"):
        shutil.move(holder.directory / "data" / name, holder.directory / name)
    holder.start_process()
    consortium.wait_for_publication()
    results = read_lines(first_gateway, "/v1/epochs?after=0")
    check_gateway("second history", "m1", results, "backup")
    check_gateway("recovered gateway", "m7", results, "second")
    return bool(errors), errors


run_scenario(run_restores)
