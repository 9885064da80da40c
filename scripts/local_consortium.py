"""A consortium of real processes on the loopback interface, with planted scanners."""

import argparse
import functools
import ipaddress
import json
import re
import shutil
import socket
import struct
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

EPOCH_SECONDS = 10
MEMBERS = [f"m{number}" for number in range(1, 7)]
UNUSED_SPACE = ipaddress.IPv4Network("10.0.0.0/8")
SCANNER_NETWORK = ipaddress.IPv4Network("45.0.0.0/8")
# An authority that a version replaces is trusted for 60 s more.
REVOCATION_EPOCH_COUNT = 7
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_current_epoch() -> int:
    return int(time.time()) // EPOCH_SECONDS


def log_step(text: str) -> None:
    print(f"epoch {get_current_epoch()}: {text}", flush=True)


def wait_until(description: str, condition: Callable[[], object], timeout: float = 60) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"error: no {description} within {timeout:.0f} s")
        time.sleep(0.5)


def get_scanner(epoch: int, reporter_count: int) -> ipaddress.IPv4Address:
    return SCANNER_NETWORK[(2 * epoch + reporter_count) * 4099 % 65536 * 256 + 9]


def encode_probes(source: ipaddress.IPv4Address) -> bytes:
    """Returns a NetFlow v5 datagram with unsampled SYNs from `source` to unused space."""
    targets = [int(UNUSED_SPACE[1 + 257 * index]) for index in range(24)]
    header = struct.pack("!HHII8xHH", 5, len(targets), 1000, int(time.time()), 0, 0x4001)
    fields = (1, 40, 1000, 1000, 40000, 23, 2, 6)
    return header + b"".join(
        struct.pack("!II8xIIIIHHxBB9x", int(source), target, *fields) for target in targets
    )


@dataclass
class Process:
    """A node, gateway or collector. It also uses the two ports after `port`."""

    role: str
    directory: Path
    port: int
    child: subprocess.Popen[bytes] | None = None

    def get_config_path(self) -> Path:
        return self.directory / f"{self.role}.toml"

    def start_binary(self, binary: Path) -> None:
        with (self.directory / "log").open("ab") as log:
            command: list[str | Path] = [binary, self.role, "--config", self.get_config_path()]
            self.child = subprocess.Popen(command, stdout=log, stderr=log)

    def fetch_text(self, path: str) -> str | None:
        try:
            with OPENER.open(f"http://127.0.0.1:{self.port + 1}{path}", timeout=60) as response:
                return str(response.read().decode())
        except OSError:
            return None


def stop_processes(processes: Iterable[Process], *, is_crash: bool) -> None:
    children = [process.child for process in processes if process.child]
    for child in children:
        (child.kill if is_crash else child.terminate)()
    for child in children:
        child.wait()


class Consortium:
    """Each party has a directory. An operator's name starts with the letter of its group."""

    def __init__(self, root: Path, binary: Path, base_port: int) -> None:
        self.root, self.binary, self.next_port = root, binary, base_port
        self.processes: dict[str, list[Process]] = {}
        self.generators: list[subprocess.Popen[bytes]] = []
        self.history = root / "consortium.toml"
        self.proposal = root / "proposal.toml"

    def run_command(self, party: str, *arguments: str | Path) -> str:
        (self.root / party).mkdir(exist_ok=True)
        command = [self.binary, *arguments]
        return subprocess.check_output(command, cwd=self.root / party, text=True)

    def run_online(self, party: str, *arguments: str | Path) -> str:
        config_path = self.processes[party][0].get_config_path()
        return self.run_command(party, *arguments, "--config", config_path)

    def list_processes(self) -> list[Process]:
        return [process for processes in self.processes.values() for process in processes]

    def list_public_files(self, parties: Iterable[str]) -> list[Path]:
        return [self.root / party / "keys/public.toml" for party in parties]

    def get_flow_port(self, member: str) -> int:
        return self.processes[member][-1].port + 2

    def add_process(self, party: str, name: str, role: str, settings: str) -> None:
        process = Process(role, self.root / party / name, self.next_port)
        self.next_port += 3
        self.processes.setdefault(party, []).append(process)
        options = ["--collector"] if role == "collector" else []
        self.run_command(party, "keys", "issue", name, *options, "--output", f"{name}/keys")
        process.get_config_path().write_text(
            'consortium = "../consortium.toml"\nkey_directory = "keys"\ndata_directory = "data"\n'
            f'http_listen = "127.0.0.1:{process.port + 1}"\n{settings}'
        )

    def create_operator(self, party: str) -> None:
        group = party[0]
        voters = {f"{group}{it + 1}": f"127.0.0.1:{self.next_port + 3 * it}" for it in range(3)}
        options = [f"--endpoint={address}" for address in voters.values()]
        options += [f"--group={group}", "--network=127.0.0.0/24"]
        self.run_command(party, "keys", "create", *options)
        table = "".join(f'{name} = "{address}"\n' for name, address in voters.items())
        for name, address in voters.items():
            settings = f'group = "{group}"\nname = "{name}"\nlisten = "{address}"\n'
            settings += f'address = "{address}"\n[voters]\n{table}'
            self.add_process(party, name, "aggregator", settings)

    def create_member(self, member: str) -> None:
        """The first member has a separate collector."""
        self.run_command(member, "keys", "create", "--member", member)
        settings = (
            f'member = "{member}"\nallow_unauthenticated_api = true\n'
            f'address_space = ["{UNUSED_SPACE}", "100.64.0.0/10", "172.16.0.0/12"]\n'
            f'unused_space = ["{UNUSED_SPACE}"]\n'
        )
        role = "gateway"
        if member == MEMBERS[0]:
            address = f"127.0.0.1:{self.next_port}"
            settings += f'collector_listen = "{address}"\nexpected_collectors = ["collector"]\n'
            self.add_process(member, role, role, settings)
            role, settings = "collector", f'gateway = "{address}"\n'
        settings += f'[collector]\nlisten = ["127.0.0.1:{self.next_port + 2}"]\n'
        self.add_process(member, role, role, settings)

    def install_and_start(self, party: str, output: str) -> None:
        """`output` has the fingerprint of the history."""
        option = f"--fingerprint={parse_fingerprint(output)}"
        self.run_command(party, "consortium", "install", self.history, option)
        for process in self.processes[party]:
            process.start_binary(self.binary)

    def sign_offline(self, party: str, *options: str | Path) -> Path:
        path = self.root / f"{party}.signature"
        self.run_command(party, "consortium", "sign", self.proposal, *options, "--output", path)
        return path

    def found_consortium(self, groups: str) -> None:
        for party in groups:
            self.create_operator(party)
        for member in MEMBERS:
            self.create_member(member)
        files = self.list_public_files(self.processes)
        options = ["--start-in=5s", f"--output={self.proposal}"]
        output = self.run_command("a", "consortium", "propose", *files, *options)
        files = [self.proposal, *map(self.sign_offline, groups)]
        self.run_command("a", "consortium", "assemble", *files, "--output", self.history)
        for party in self.processes:
            self.install_and_start(party, output)

    def start_load(self, records_per_second: int) -> None:
        for seed, member in enumerate(MEMBERS):
            options = [f"--udp=127.0.0.1:{self.get_flow_port(member)}", f"--seed={seed}"]
            options += [f"--records-per-second={records_per_second}", "--epochs=1000"]
            command: list[str | Path] = [self.binary, "generate", *options]
            self.generators.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        threading.Thread(target=self.send_scanners, daemon=True).start()

    def send_scanners(self) -> None:
        """In the middle of each epoch, one new source probes three members, and another two."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            while True:
                time.sleep((EPOCH_SECONDS / 2 - time.time()) % EPOCH_SECONDS)
                for reporter_count in (2, 3):
                    datagram = encode_probes(get_scanner(get_current_epoch(), reporter_count))
                    for member in MEMBERS[:reporter_count]:
                        sender.sendto(datagram, ("127.0.0.1", self.get_flow_port(member)))

    def wait_for_epoch(self, epoch: int) -> None:
        timeout = (epoch - get_current_epoch()) * EPOCH_SECONDS + 60
        gateway, path = self.processes[MEMBERS[0]][0], f"/v1/epochs/{epoch}?summary=true"
        wait_until(f"result of epoch {epoch}", lambda: gateway.fetch_text(path), timeout)

    def wait_for_health(self, parties: Iterable[str]) -> None:
        processes = [process for party in parties for process in self.processes[party]]
        wait_until("health", lambda: all(it.fetch_text("/healthz") is not None for it in processes))

    def wait_for_status(self, text: str) -> None:
        wait_until(f"status with {text!r}", lambda: text in self.run_online("a", "status"))

    def upgrade_processes(self, binary: Path) -> None:
        time.sleep((3 - time.time()) % EPOCH_SECONDS)
        stop_processes(self.list_processes(), is_crash=False)
        self.binary = binary
        for process in self.list_processes():
            process.start_binary(binary)

    def record_version(self, version: int, fingerprint: str, signers: str) -> tuple[int, str]:
        """Signs a proposal, and exports the history. Returns its first epoch and the output."""
        for party in signers:
            self.run_online(party, "consortium", "sign", fingerprint)
        self.wait_for_status(f"version {version} is pending")
        output = self.run_online("a", "consortium", "export", "--output", self.history)
        first_epochs = re.findall(r"(?m)^first_epoch = (\d+)", self.history.read_text())
        return max(map(int, first_epochs)), output

    def admit_operator(self, version: int, party: str, signers: str, *options: str) -> None:
        self.create_operator(party)
        files = self.list_public_files([party])
        output = self.run_online("a", "consortium", "propose", *files, *options)
        fingerprint = parse_fingerprint(output)
        self.run_online("a", "consortium", "export", "--output", self.history)
        self.run_online("a", "consortium", "review", fingerprint, "--output", self.proposal)
        signature = self.sign_offline(party, "--consortium", self.history)
        self.run_online("a", "consortium", "submit", self.proposal, signature)
        for member in MEMBERS:
            self.run_online(member, "consortium", "approve", fingerprint)
        self.wait_for_status(f"{len(MEMBERS)} of {len(MEMBERS)} members have approved")
        first_epoch, output = self.record_version(version, fingerprint, signers)
        self.install_and_start(party, output)
        self.wait_for_health([party])
        self.wait_for_epoch(first_epoch)

    def rotate_keys(self, version: int, parties: str) -> None:
        for party in parties:
            directories = [process.directory / "keys" for process in self.processes[party]]
            self.run_command(
                party, "keys", "rotate", "--all", "--operator", "--issue", *directories
            )
        output = self.run_online("a", "consortium", "propose", *self.list_public_files(parties))
        first_epoch, _ = self.record_version(version, parse_fingerprint(output), parties)
        self.wait_for_epoch(first_epoch + REVOCATION_EPOCH_COUNT)

    def destroy_operator(self, party: str) -> None:
        """Kills its nodes during the uploads of an epoch, and deletes its keys and data."""
        time.sleep((0.2 - time.time()) % EPOCH_SECONDS)
        stop_processes(self.processes.pop(party), is_crash=True)
        shutil.rmtree(self.root / party)

    def try_online(self, party: str, *arguments: str | Path) -> bool:
        try:
            self.run_online(party, *arguments)
        except subprocess.CalledProcessError:
            return False
        return True

    def restore_from_backup(self, backup: Path, member: str) -> None:
        """Replaces the disks of all nodes and of the gateway of `member`, as the runbook says."""
        operators = [party for party in self.processes if party not in MEMBERS]
        self.run_online("a", "consortium", "export", "--output", self.history)
        processes = [it for party in [*operators, member] for it in self.processes[party]]
        stop_processes(processes, is_crash=True)
        for process in processes:
            shutil.rmtree(process.directory / "data")
            shutil.copy(self.history, process.directory.parent)
            if process.role == "gateway":
                shutil.copytree(backup, process.directory / "data")
            else:
                options = ["--backup", str(backup), "--config", str(process.get_config_path())]
                self.run_command(process.directory.parent.name, "recovery", "restore", *options)
        # Unless an epoch closes during the outage, the groups continue without a checkpoint.
        time.sleep(3 * EPOCH_SECONDS)
        for process in processes:
            process.start_binary(self.binary)
        checkpoint = self.root / "checkpoint.json"
        signatures = {party: self.root / f"{party}.checkpoint-signature" for party in operators}
        steps: list[tuple[str, list[str | Path]]] = [(party, ["begin"]) for party in operators]
        steps += [("a", ["propose", "--output", checkpoint])]
        steps += [(it, ["sign", checkpoint, "--output", path]) for it, path in signatures.items()]
        steps += [("a", ["apply", checkpoint, *signatures.values()])]
        for party, step in steps:
            run_step = functools.partial(self.try_online, party, "recovery", *step)
            wait_until(f"success of recovery {step[0]} at {party}", run_step)
        self.wait_for_health(self.processes)

    def check_ledger(
        self, member: str, epochs: range, excused: dict[int, set[str]] | None = None
    ) -> list[str]:
        """Verifies the whole ledger of `member`, and returns the violations in `epochs`.

        `excused` has the members that an epoch may lack.
        """
        gateway, path = self.processes[member][0], self.root / member / "results.jsonl"
        wait_until("last result", lambda: gateway.fetch_text(f"/v1/epochs/{epochs[-1]}"))
        path.write_text(gateway.fetch_text("/v1/epochs?after=0") or "")
        history = gateway.directory / "data/consortium.toml"
        print(member, self.run_command(member, "verify", path, "--consortium", history), end="")
        results = {it["epoch"]: it for it in map(json.loads, path.read_text().splitlines())}
        violations = {epoch: find_violation(results[epoch], excused or {}) for epoch in epochs}
        return [f"{member}: epoch {epoch} {text}" for epoch, text in violations.items() if text]


def parse_fingerprint(output: str) -> str:
    return str(re.findall(r"fingerprint ([0-9a-f]{64})", output)[-1])


def find_violation(result: dict[str, Any], excused: dict[int, set[str]]) -> str | None:
    if result["status"] != "published":
        return f"is {result['status']}"
    missing = set(MEMBERS) - set(result["contributors"]) | set(result["partial_contributors"])
    if missing - excused.get(result["epoch"], set()):
        return f"lacks a full report of {sorted(missing)}"
    hosts = {host for source in result["sources"] for host in source["hosts"]}
    listed_counts = [it for it in (2, 3) if f"{get_scanner(result['epoch'], it)}/32" in hosts]
    if listed_counts == [3] or (listed_counts == [] and missing & set(MEMBERS[:3])):
        return None
    return f"lists the scanners of {listed_counts} members"


def parse_arguments(parser: argparse.ArgumentParser, base_port: int) -> argparse.Namespace:
    """Adds the options that every check has."""
    parser.add_argument("--binary", type=Path, default=Path("target/release/sodalis"))
    parser.add_argument("--directory", type=Path, required=True, help="new; keeps data and logs")
    parser.add_argument("--base-port", type=int, default=base_port)
    parser.add_argument("--records-per-second", type=int, default=100_000, help="of each member")
    return parser.parse_args()


@contextmanager
def open_consortium(arguments: argparse.Namespace, binary: Path) -> Iterator[Consortium]:
    """Yields a consortium without parties, and finally kills all its processes."""
    arguments.directory.mkdir(parents=True)
    consortium = Consortium(arguments.directory.resolve(), binary.resolve(), arguments.base_port)
    try:
        yield consortium
    finally:
        for generator in consortium.generators:
            generator.kill()
        stop_processes(consortium.list_processes(), is_crash=True)
