"""Runs each procedure of docs/operating/deployment.md while one node of each group and one gateway are faulty.

FAULT is `down`, `full`, `old`, `empty`, or `mixed` for another one at each procedure. With SPAN=1 one fault lasts for all procedures.
PROCEDURES selects some of them; each version takes 160 s. The control injects no fault.
"""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

from consortium_harness import IS_CONTROL, SetupError, log, poll_until, run_scenario, wait_until

FAULT = os.environ.get("FAULT", "mixed")
IS_SPANNING = bool(os.environ.get("SPAN"))


class Scenario:
    def __init__(self, consortium):
        self.consortium, self.errors, self.hashes = consortium, [], {}
        self.faulty, self.fault, self.snapshots = [], None, {}

    def report_error(self, message):
        log("ERROR:", message)
        self.errors.append(message)

    def send_traffic(self):
        consortium = self.consortium
        while True:
            epoch = consortium.get_current_epoch() + 1
            consortium.sleep_until_epoch(epoch, 0.4)
            for member in list(consortium.gateways):
                consortium.send_probes(member, f"45.{epoch >> 8 & 255}.{epoch & 255}.7", 12)

    def list_group(self, party):
        return [node for node in self.consortium.nodes.values() if node.party == party]

    def list_processes(self):
        return [*self.consortium.nodes.values(), *self.consortium.gateways.values()]

    def inject_fault(self, fault):
        consortium = self.consortium
        self.fault = fault
        self.faulty = [] if IS_CONTROL else [consortium.nodes[name] for name in ("a3", "b1", "c2")] + [consortium.gateways["m7"]]
        for process in self.faulty:
            data = process.directory / "data"
            if fault == "full":
                process.stop_process()
                data.rename(process.directory / "moved")
                data.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data], check=True)
                shutil.copytree(process.directory / "moved", data, dirs_exist_ok=True)
                shutil.rmtree(process.directory / "moved")
                process.start_process()
                wait_until(process.is_healthy, 30, f"health of {process.name}")
                subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True, check=False)
                subprocess.run(["mount", "-o", "remount,size=60m", data], capture_output=True, check=False)
            elif fault == "old":
                process.child.send_signal(signal.SIGSTOP)
                shutil.copytree(data, process.directory / "snapshot")
                process.child.send_signal(signal.SIGCONT)
            elif fault == "down":
                process.stop_process(signal.SIGKILL)

    def repair_fault(self):
        for process in self.faulty:
            data = process.directory / "data"
            if self.fault == "full":
                subprocess.run(["mount", "-o", "remount,size=128m", data], check=True)
                (data / "filler").unlink()
            elif self.fault in ("old", "empty"):
                process.stop_process(signal.SIGKILL)
                for path in data.iterdir():
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
                if self.fault == "old":
                    shutil.copytree(process.directory / "snapshot", data, dirs_exist_ok=True)
                    shutil.rmtree(process.directory / "snapshot")
            if not process.is_running() and process in self.list_processes():
                # The manual says to keep the installed file current.
                self.consortium.copy_history(process)
                process.start_process()
        faulty, self.faulty = self.faulty, []
        start_time = time.monotonic()
        for process in self.list_processes():
            if not poll_until(process.is_healthy, max(1, start_time + 40 - time.monotonic())):
                self.report_error(f"{process.party}/{process.name} is unhealthy: {process.send_request('/healthz')} {process.read_log_tail(3)}")
        log(f"  healthy after {time.monotonic() - start_time:.1f} s")
        self.consortium.wait_for_publication()
        if self.fault == "full":
            for process in faulty:
                process.stop_process()
                data = process.directory / "data"
                shutil.copytree(data, process.directory / "moved")
                subprocess.run(["umount", data], check=True)
                shutil.rmtree(data)
                (process.directory / "moved").rename(data)
                if process in self.list_processes():
                    process.start_process()
                    wait_until(process.is_healthy, 30, f"health of {process.name}")

    def apply_version(self, *arguments, **options):
        consortium = self.consortium
        first_epoch = consortium.sign_version(*arguments, start_in=options.pop("start_in", 6), settings=options.get("settings"))
        if options.get("is_installed"):
            consortium.distribute_to_members()
        consortium.sleep_until_epoch(first_epoch + 1)
        return first_epoch

    def renew_certificates(self, processes):
        offsets = {process: len(process.read_log()) for process in processes}
        for process in processes:
            self.consortium.issue_keys(process)
        for process in processes:
            if process.is_running():
                wait_until(lambda it=process: "using the renewed certificate" in it.read_log()[offsets[it] :], 10, f"renewal at {process.name}")

    def add_member(self):
        consortium = self.consortium
        gateway = consortium.create_member("m8")
        self.apply_version(consortium.get_public_path("m8"), is_awaited=False)
        consortium.install_history("m8")
        consortium.set_up_gateway(gateway)
        gateway.start_process()
        time.sleep(10)

    def remove_member(self):
        self.apply_version("--remove", "m8")
        self.consortium.gateways.pop("m8").stop_process()

    def rotate_keys(self):
        consortium = self.consortium
        for party in ("a", "b", "m7"):
            consortium.run_command(party, "keys", "rotate")
            for process in self.list_processes():
                if process.party == party:
                    consortium.issue_keys(process)
        self.apply_version(*map(consortium.get_public_path, ("a", "b", "m7")), is_installed=True)

    def replace_authority(self):
        consortium = self.consortium
        parties = ["m7", "m2", "b"]
        for party in parties:
            consortium.run_command(party, "keys", "rotate", "--authority")
        self.apply_version(*map(consortium.get_public_path, parties), is_installed=True)
        self.renew_certificates([process for process in self.list_processes() if process.party in parties])
        for party in parties:
            path = consortium.get_public_path(party)
            path.write_text(re.sub(r'authorities = \[\s*""".*?""",', "authorities = [", path.read_text(), count=1, flags=re.DOTALL))
        self.apply_version(*map(consortium.get_public_path, parties), is_installed=True)
        # The connections with the old certificates close 60 s later.
        time.sleep(70)

    def replace_voter(self):
        consortium = self.consortium
        old_node = consortium.nodes["a1" if self.fault in ("old", "empty") else "a3"]
        successor = consortium.create_process("aggregator", "a", "a4")
        consortium.set_up_node(successor, "a", self.list_group("a"))
        consortium.nodes["a4"] = successor
        successor.start_process()
        wait_until(successor.is_healthy, 30, "health of a4")
        voters = [node for node in self.list_group("a") if node is not old_node]
        config = ("--config", consortium.nodes["a2"].config_path)
        consortium.run_command("a", "group", "set-voters", *(node.name for node in voters), *config)
        old_node.stop_process()
        consortium.run_command("a", "group", "remove", old_node.name, *config)
        del consortium.nodes[old_node.name]
        log(consortium.run_command("a", "group", "list", *config).stdout)
        for node in voters:
            consortium.write_node_config(node, "a", voters)
        path = consortium.get_public_path("a")
        path.write_text(path.read_text().replace(old_node.address, successor.address))
        self.apply_version(path)
        if old_node.name == "a3":
            consortium.nodes["a3"] = consortium.nodes.pop("a4")

    def run_backups(self):
        consortium = self.consortium
        for process in [*self.faulty, consortium.nodes["a2"], consortium.gateways["m1"]]:
            output = consortium.run_command(process.party, "backup", "--config", process.config_path, "--output", "backup", check=False)
            log(f"  backup of {process.party}/{process.name}:", output.returncode, output.stdout.splitlines(), output.stderr)
            if output.returncode:
                self.report_error(f"backup of {process.party}/{process.name}: {output.stderr}")

    def check_results(self, first_epoch):
        consortium, outcomes = self.consortium, []
        last_epoch = consortium.get_current_epoch() - 2
        for member, gateway in consortium.gateways.items():
            status, body = gateway.send_request("/v1/epochs?after=0")
            results = [json.loads(line) for line in body.splitlines()] if status == 200 else []
            (consortium.root / "results.jsonl").write_text(body)
            verification = consortium.run_command("a", "verify", "../results.jsonl", "--consortium", "consortium.toml", check=False)
            if verification.returncode or results[-1]["epoch"] < last_epoch or gateway.get_json("/v1/alarms"):
                self.report_error(f"{member}: {verification.stderr} {results[-1:]} {gateway.get_json('/v1/alarms')}")
            for result in results:
                epoch = result["epoch"]
                if self.hashes.setdefault(epoch, result["hash"]) != result["hash"]:
                    self.report_error(f"{member} has a second result for epoch {epoch}")
                if member == "m1" and epoch >= first_epoch:
                    outcomes.append(result.get("reason") or f"{result['status'][0]}{len(result['contributors'])}")
                    hosts = [host for source in result.get("sources", []) for host in source["hosts"]]
                    is_exact = hosts == [f"45.{epoch >> 8 & 255}.{epoch & 255}.7/32"]
                    is_complete = {"m1", "m3", "m4", "m5", "m6"} <= set(result["contributors"])
                    if not (is_exact and is_complete):
                        self.report_error(f"epoch {epoch}: {result['status']} {result.get('reason')} {result['contributors']} {hosts}")
        log("  ", *outcomes)


def run_procedures(consortium):
    scenario = Scenario(consortium)
    consortium.found_consortium(7)
    threading.Thread(target=scenario.send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    names = os.environ.get("PROCEDURES", "add_member remove_member rotate_keys replace_authority replace_voter run_backups").split()
    faults = itertools.cycle(["down", "full", "old", "empty"] if FAULT == "mixed" else FAULT.split())
    for batch in [names] if IS_SPANNING else [[name] for name in names]:
        first_epoch = consortium.get_current_epoch()
        scenario.inject_fault(next(faults))
        for name in batch:
            log(name, "with fault", scenario.fault)
            try:
                getattr(scenario, name)()
            except SetupError as error:
                scenario.report_error(f"{name}: {error}")
        scenario.repair_fault()
        scenario.check_results(first_epoch)
    return bool(scenario.errors), f"{len(scenario.hashes)} epochs, {len(scenario.errors)} errors"


if "SODALIS_TEST_NAMESPACE" not in os.environ:
    os.environ["SODALIS_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_scenario(run_procedures)
