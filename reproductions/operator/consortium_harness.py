"""Founds and operates a consortium on loopback with the commands of docs/operating/deployment.md and join.md."""

import ipaddress
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY = str(Path(os.environ.get("SODALIS_BINARY", "target/release/sodalis")).resolve())
BASE_PORT = int(os.environ.get("BASE_PORT", "20000"))
IS_CONTROL = "--control" in sys.argv
# Reduces the CPU time of an epoch. FULL_LAYOUT=1 selects the default layout.
SMALL_LAYOUT = "" if os.environ.get("FULL_LAYOUT") else 'layout.ipv4_scope = "45.0.0.0/8"\nlayout.ipv4_row_capacity = 4096\nlayout.ipv6_row_capacity = 512\n'
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# The ledger records a version only this long before its start.
MAX_START_SECONDS = 160
START_TIME = time.monotonic()


class SetupError(Exception):
    """A step that precedes the check has failed."""


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def poll_until(predicate, timeout):
    """Returns the first true value of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


def wait_until(predicate, timeout, description):
    if not (value := poll_until(predicate, timeout)):
        raise SetupError(f"no {description} within {timeout} s")
    return value


def encode_netflow_v5(records):
    """Encodes (source, destination, port) tuples as TCP SYN flows of one packet."""
    header = struct.pack("!HHIIIIBBH", 5, len(records), 1000, int(time.time()), 0, 0, 0, 0, 0x4001)
    return header + b"".join(
        struct.pack("!IIIHHIIIIHHxBBBHHBBxx", source, destination, 0, 1, 2, 1, 40, 900, 900, 40000, port, 2, 6, 0, 0, 0, 0, 0)
        for source, destination, port in records
    )


class Process:
    """One node, gateway or collector, with its directory."""

    def __init__(self, role, party, name, directory, port):
        self.role, self.party, self.name, self.directory = role, party, name, directory
        self.port, self.http_port, self.flow_port = port, port + 1, port + 2
        self.address = f"127.0.0.1:{port}"
        self.config_path = directory / f"{role}.toml"
        self.child = None

    def start_process(self, environment=None):
        with (self.directory / "log").open("ab") as log_file:
            command = [BINARY, self.role, "--config", str(self.config_path)]
            self.child = subprocess.Popen(command, stdout=log_file, stderr=log_file, env={**os.environ, "NO_COLOR": "1", **(environment or {})})

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.child.send_signal(signal_number)
            self.child.send_signal(signal.SIGCONT)
            try:
                self.child.wait(15)
            except subprocess.TimeoutExpired:
                self.child.kill()
                self.child.wait()

    def restart_process(self):
        self.stop_process()
        self.start_process()

    def is_running(self):
        return self.child is not None and self.child.poll() is None

    def send_request(self, path, method="GET", body=None):
        """Returns the HTTP status and body, or (0, error)."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{self.http_port}{path}", data, {"Content-Type": "application/json"}, method=method)
        try:
            with OPENER.open(request, timeout=5) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def get_json(self, path):
        status, body = self.send_request(path)
        return json.loads(body) if status == 200 else None

    def is_healthy(self):
        return self.send_request("/healthz")[0] == 200

    def get_metric(self, name):
        match = re.search(rf"^{name} (\S+)", self.send_request("/metrics")[1], re.MULTILINE)
        return match and float(match.group(1))

    def get_version(self):
        return self.get_metric("sodalis_configuration_version")

    def read_log(self):
        return (self.directory / "log").read_text(errors="replace")

    def read_log_tail(self, line_count=1):
        return " | ".join(self.read_log().strip().splitlines()[-line_count:])


class Consortium:
    def __init__(self, root, epoch_seconds=2):
        self.root, self.epoch_seconds = root, epoch_seconds
        self.exchange = root / "exchange"
        self.exchange.mkdir()
        self.next_port = BASE_PORT
        self.nodes, self.gateways, self.processes = {}, {}, []
        self.operators = {group: group for group in "abc"}
        self.fingerprint = None
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def run_command(self, party, *arguments, check=True):
        (self.root / party).mkdir(exist_ok=True)
        process = subprocess.run([BINARY, *map(str, arguments)], cwd=self.root / party, capture_output=True, text=True, timeout=90, check=False)
        if check and process.returncode:
            raise SetupError(f"{party}: sodalis {' '.join(map(str, arguments))}: {process.stderr.strip()}")
        return process

    def create_process(self, role, party, name):
        process = Process(role, party, name, self.root / party / name, self.next_port)
        self.next_port += 3
        self.processes.append(process)
        return process

    def get_public_path(self, party):
        return self.root / party / "keys/public.toml"

    def create_group(self, party, group, node_count=3):
        nodes = [self.create_process("aggregator", party, f"{party}{index + 1}") for index in range(node_count)]
        self.nodes.update({node.name: node for node in nodes})
        endpoints = [value for node in nodes for value in ("--endpoint", node.address)]
        self.run_command(party, "keys", "create", "--group", group, "--network", "127.0.0.0/24", *endpoints)
        return nodes

    def create_member(self, member):
        self.run_command(member, "keys", "create", "--member", member)
        gateway = self.gateways[member] = self.create_process("gateway", member, "gateway")
        gateway.network = ipaddress.ip_network(f"100.{128 + len(self.gateways)}.0.0/16")
        return gateway

    def issue_keys(self, process):
        flags = ["--collector"] if process.role == "collector" else []
        self.run_command(process.party, "keys", "issue", process.name, *flags, "--output", process.directory / "keys")

    def copy_history(self, process):
        shutil.copy(self.root / process.party / "consortium.toml", process.directory / "consortium.toml")

    def write_node_config(self, node, group, voters, extra=""):
        node.config_path.write_text(
            f'group = "{group}"\nname = "{node.name}"\nlisten = "{node.address}"\naddress = "{node.address}"\n'
            f'http_listen = "127.0.0.1:{node.http_port}"\nconsortium = "consortium.toml"\nkey_directory = "keys"\n'
            f'data_directory = "data"\n{extra}\n[voters]\n' + "".join(f'{voter.name} = "{voter.address}"\n' for voter in voters)
        )

    def set_up_node(self, node, group, voters, extra=""):
        self.issue_keys(node)
        self.copy_history(node)
        self.write_node_config(node, group, voters, extra)

    def set_up_gateway(self, gateway, extra=""):
        self.issue_keys(gateway)
        self.copy_history(gateway)
        gateway.config_path.write_text(
            f'member = "{gateway.party}"\nconsortium = "consortium.toml"\nkey_directory = "keys"\ndata_directory = "data"\n'
            f'http_listen = "127.0.0.1:{gateway.http_port}"\nallow_unauthenticated_api = true\naddress_space = ["{gateway.network}"]\n'
            f'unused_space = ["{gateway.network[0]}/18"]\n{extra}\n[collector]\nlisten = ["127.0.0.1:{gateway.flow_port}"]\n'
        )

    def sign_version(self, *arguments, settings=None, start_in=10):
        """Proposes, signs and submits a version, and installs it for the operators. Returns its first epoch."""
        proposal, history = self.exchange / "proposal.toml", self.exchange / "consortium.toml"
        if settings is not None:
            (self.exchange / "settings.toml").write_text(settings)
            arguments = (*arguments, "--settings", self.exchange / "settings.toml")
        self.proposal_text = self.run_command("a", "consortium", "propose", *arguments, "--start-in", f"{min(start_in, MAX_START_SECONDS)}s", "--output", proposal).stdout
        self.fingerprint = re.search(r"^fingerprint (\w+)", self.proposal_text, re.MULTILINE).group(1)
        signatures = [self.exchange / f"{group}.signature" for group in "abc"]
        for party, signature in zip(self.operators.values(), signatures):
            self.run_command(party, "consortium", "sign", proposal, "--output", signature)
        first_epoch = int(re.search(r"from epoch (\d+)", self.proposal_text).group(1))
        # Releases up to 0.3.0 assemble every version, and later ones only the first.
        if "at the earliest" not in self.proposal_text:
            self.run_command("a", "consortium", "assemble", proposal, *signatures, "--output", history)
        else:
            node = next(node for node in self.nodes.values() if node.is_healthy())
            self.run_command(node.party, "consortium", "submit", proposal, *signatures, "--ignore-approvals", "--config", node.config_path)
            first_epoch = wait_until(lambda: self.export_version(node), 60, "record of the version")
        for party in self.operators.values():
            self.install_history(party)
        return first_epoch

    def export_version(self, node):
        """Exports the history, and returns the first epoch of the last proposal if it is recorded."""
        path = self.exchange / "consortium.toml"
        self.fingerprint = self.run_command(node.party, "consortium", "export", "--output", path, "--config", node.config_path).stdout.split()[-1]
        latest = tomllib.loads(path.read_text())["versions"][-1]["configuration"]
        return self.proposal_text.startswith(f"version {latest['version']},") and latest["first_epoch"]

    def install_history(self, party):
        self.run_command(party, "consortium", "install", self.exchange / "consortium.toml", "--fingerprint", self.fingerprint)

    def distribute_to_nodes(self):
        for node in self.nodes.values():
            if node.party in self.operators.values() and node.directory.exists():
                self.copy_history(node)

    def distribute_to_members(self, members=None):
        for member in members or self.gateways:
            self.install_history(member)
            if self.gateways[member].directory.exists():
                self.copy_history(self.gateways[member])

    def change_configuration(self, *arguments, settings=None, start_in=None, is_installed_by_members=False):
        first_epoch = self.sign_version(*arguments, settings=settings, start_in=start_in or 2 * self.epoch_seconds + 3)
        self.distribute_to_nodes()
        if is_installed_by_members:
            self.distribute_to_members()
        return first_epoch

    def found_consortium(self, member_count=6, settings="", gateway_extras=None, node_extra="", layout=SMALL_LAYOUT):
        groups = {group: self.create_group(group, group) for group in "abc"}
        for index in range(member_count):
            self.create_member(f"m{index + 1}")
        public_paths = [self.get_public_path(party) for party in [*groups, *self.gateways]]
        self.sign_version(*public_paths, settings=f"timing.epoch_seconds = {self.epoch_seconds}\n{layout}{settings}", start_in=1)
        for group, nodes in groups.items():
            for node in nodes:
                self.set_up_node(node, group, nodes, node_extra)
                node.start_process()
        for member, gateway in self.gateways.items():
            self.install_history(member)
            self.set_up_gateway(gateway, (gateway_extras or {}).get(member, ""))
            gateway.start_process()

    def wait_for_publication(self, contributor_count=None, timeout=60, member="m1"):
        """Waits until an epoch that is not yet closed is published with `contributor_count` full contributors."""
        first_epoch, expected_count = self.get_current_epoch(), contributor_count or len(self.gateways)

        def find_result():
            result = self.gateways[member].get_json("/v1/epochs/latest")
            is_published = result and result["epoch"] >= first_epoch and result["status"] == "published"
            return is_published and len(result["contributors"]) - len(result.get("partial_contributors", [])) >= expected_count and result

        return wait_until(find_result, timeout, f"published epoch with {expected_count} contributors")

    def get_current_epoch(self):
        return int(time.time()) // self.epoch_seconds

    def sleep_until_epoch(self, epoch, fraction=0.2):
        time.sleep(max(0.0, (epoch + fraction) * self.epoch_seconds - time.time()))

    def find_result(self, epoch, member="m1", timeout=40):
        return poll_until(lambda: self.gateways[member].get_json(f"/v1/epochs/{epoch}"), timeout)

    def describe_epochs(self, first_epoch, last_epoch, member="m1", timeout=30):
        """Returns one word for each epoch: its status, with the contributor count or the reason."""
        self.sleep_until_epoch(last_epoch + 1)
        self.find_result(last_epoch, member, timeout)
        results = [self.gateways[member].get_json(f"/v1/epochs/{epoch}") for epoch in range(first_epoch, last_epoch + 1)]
        return [f"{result['status']}:{result.get('reason') or len(result['contributors'])}" if result else "missing" for result in results]

    def send_probes(self, member, source, probe_count, first_index=1, port=23, flow_port=None):
        gateway = self.gateways[member]
        records = [(int(ipaddress.ip_address(source)), int(gateway.network[first_index + index]), port) for index in range(probe_count)]
        for start in range(0, probe_count, 30):
            self.socket.sendto(encode_netflow_v5(records[start : start + 30]), ("127.0.0.1", flow_port or gateway.flow_port))

    def find_leader(self, party):
        node = next(node for node in self.nodes.values() if node.party == party and node.is_running())
        output = self.run_command(party, "group", "list", "--config", node.config_path, check=False).stdout
        match = re.search(r"^(\S+)\s+\S+\s+leader", output, re.MULTILINE)
        return match and self.nodes[match.group(1)]


def list_hosts(result):
    return {host.split("/")[0] for source in result.get("sources", []) for host in source["hosts"]}


def run_scenario(scenario, epoch_seconds=2):
    """Runs `scenario`, which returns (has_bug, verdict). Exits with 1 for the bug, 0 without it and 2 for a failed set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    root = Path(tempfile.mkdtemp(prefix="sodalis-admin-"))
    consortium = Consortium(root, epoch_seconds)
    try:
        has_bug, verdict = scenario(consortium)
        exit_code, verdict = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {verdict}"
    except Exception as error:  # noqa: BLE001
        if not isinstance(error, SetupError):
            traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error}"
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        children = [process.child for process in consortium.processes if process.child]
        for child in children:
            child.kill()
        for child in children:
            child.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            log("kept", root)
        else:
            shutil.rmtree(root, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_code)
