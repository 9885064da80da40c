#!/usr/bin/env python3
"""Measures one gateway while a botnet scans three members; see docs/reference/botnet-benchmark.md.

Run it as root in a network namespace of its own: unshare --net scripts/measure-botnet.py BINARY
"""

import argparse
import http.client
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Addresses = NDArray[np.int64]

EPOCH_SECONDS = 10
RECORDS_PER_DATAGRAM = 30
DATAGRAMS_PER_SEND = 40
UDP_SEGMENT = 103
# A new bot's probes, which reach the scan threshold. Afterwards it sends one in each epoch.
FIRST_PROBE_COUNT = 6
# The first hosts are never replaced, and send this many probes in each epoch.
HEAVY_HOST_COUNT, HEAVY_PROBE_COUNT = 200, 300
FIREWALL_SAMPLE_SIZE = 4000
IP_PKTINFO = 8


def read_config(directory: Path) -> dict[str, Any]:
    return tomllib.loads((directory / "config.toml").read_text())


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.split(":")
    return host, int(port)


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def measure_dropped_percent(sources: Addresses) -> float:
    """Sends a datagram from each source to a socket on loopback, through the firewall."""
    received_count = 0
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
        endpoint.bind(("127.0.0.1", 0))
        for source in sources.tolist():
            control = (socket.SOL_IP, IP_PKTINFO, bytes(4) + source.to_bytes(4) + bytes(4))
            endpoint.sendmsg([b"x"], [control], 0, endpoint.getsockname())
            with suppress(BlockingIOError):
                while endpoint.recv(1, socket.MSG_DONTWAIT):
                    received_count += 1
    return 100 - 100 * received_count / len(sources)


def read_process_counter(process_id: int, file_name: str, key: str) -> int:
    text = Path(f"/proc/{process_id}/{file_name}").read_text()
    return int(re.findall(rf"^{key}:\s*(\d+)", text, re.MULTILINE)[0])


def read_unreclaimable_bytes(cgroup: Path) -> int:
    """Returns the memory of a cgroup of version 1 or 2, without the page cache of its disk files."""
    path = next(it for it in ("memory.current", "memory.usage_in_bytes") if (cgroup / it).exists())
    sizes = re.findall(r"(?m)^(?:in)?active_file (\d+)", (cgroup / "memory.stat").read_text())
    return int((cgroup / path).read_text()) - sum(map(int, sizes))


class Botnet:
    """Hosts in 11.0.0.0 to 99.255.255.255 that probe Telnet, as NetFlow v5 records."""

    def __init__(self, host_count: int, collectors: list[tuple[str, int]]) -> None:
        self.random = np.random.default_rng(1)
        self.hosts = self.draw_hosts(host_count)
        self.probe_counts = np.zeros(host_count, np.int64)
        self.collectors, self.sequence_number = collectors, 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 24 + 48 * RECORDS_PER_DATAGRAM)

    def draw_hosts(self, count: int) -> Addresses:
        return self.random.integers(11 << 24, 100 << 24, count)

    def send_epoch(self, epoch: int, active_fraction: float) -> None:
        """Replaces 1% of the hosts, and sends the probes between seconds 4 and 9 of `epoch`."""
        light_indexes = np.arange(HEAVY_HOST_COUNT, len(self.hosts))
        replaced = self.random.choice(light_indexes, len(self.hosts) // 100, replace=False)
        self.hosts[replaced], self.probe_counts[replaced] = self.draw_hosts(len(replaced)), 0
        counts = np.maximum(1, FIRST_PROBE_COUNT - self.probe_counts)
        counts[:HEAVY_HOST_COUNT] = HEAVY_PROBE_COUNT
        counts[int(len(counts) * active_fraction) :] = 0
        self.probe_counts += counts
        datagrams = self.encode_datagrams(np.repeat(self.hosts, counts))
        for start in range(0, len(datagrams), DATAGRAMS_PER_SEND):
            sleep_until(epoch * EPOCH_SECONDS + 4 + 5 * start / len(datagrams))
            payload = datagrams[start : start + DATAGRAMS_PER_SEND].tobytes()
            for collector in self.collectors:
                self.socket.sendto(payload, collector)

    def encode_datagrams(self, sources: Addresses) -> NDArray[Any]:
        datagram_count = len(sources) // RECORDS_PER_DATAGRAM + 1
        shape = (datagram_count, RECORDS_PER_DATAGRAM)
        layout = np.dtype([("header", ">u4", 6), ("records", ">u4", (RECORDS_PER_DATAGRAM, 12))])
        datagrams = np.zeros(datagram_count, layout)
        header, records = datagrams["header"], datagrams["records"]
        header[:] = [5 << 16 | RECORDS_PER_DATAGRAM, 1000, int(time.time()), 0, 0, 0x4001]
        header[:, 4] = self.sequence_number + RECORDS_PER_DATAGRAM * np.arange(datagram_count)
        self.sequence_number += RECORDS_PER_DATAGRAM * datagram_count
        records[..., 0] = np.resize(sources, shape)
        records[..., 1] = self.random.integers(10 << 24, 11 << 24, shape)
        # The interfaces, packets, bytes, first and last time, ports, and the SYN flag of TCP.
        records[..., 3:10] = [0x10002, 1, 40, 900, 900, 40000 << 16 | 23, 0x20600]
        return datagrams


class Benchmark:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options, self.stack = options, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.outputs = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.samples: dict[str, list[float]] = defaultdict(list)
        self.stream_times: dict[int, list[float]] = defaultdict(list)
        self.results: dict[int, Any] = {}
        self.routes: set[str] = set()
        gateways = self.create_cluster()
        self.address = parse_address(read_config(gateways[0])["http_listen"])
        listeners = [read_config(path)["collector"]["listen"][0] for path in gateways[:3]]
        self.botnet = Botnet(options.hosts, [parse_address(text) for text in listeners])
        cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cpus[-2:])
        self.process_ids = {"bird": self.start_bird()} if options.bird_entries else {}
        self.process_ids["gateway"] = self.start_role("gateway", gateways[0], options.cgroup)
        os.sched_setaffinity(0, cpus[:-2])
        for path in gateways[1:]:
            self.start_role("gateway", path)
        for path in self.directory.glob("cluster/aggregators/*"):
            self.start_role("aggregator", path)

    def create_cluster(self) -> list[Path]:
        """Returns the gateways' directories. The first one is measured."""
        hosts = self.directory / "hosts.toml"
        hosts.write_text("".join(f'{key} = ["127.0.0.1"]\n' for key in ("a", "b", "c", "gateways")))
        arguments = ["cluster", "init", "--dir=cluster", f"--hosts={hosts}", "--members=5"]
        command = [self.options.binary.resolve(), *arguments]
        subprocess.run(command, cwd=self.directory, check=True, capture_output=True)
        gateways = sorted(self.directory.glob("cluster/gateways/*"))
        with (gateways[0] / "config.toml").open("a") as config:
            config.write(f"""
                [blocklist]
                enforce = true
                max_entries = {self.options.max_entries}
                [[blocklist.outputs]]
                format = "nftables"
                path = "{self.outputs}/rules"
                command = ["nft", "-f", "{self.outputs}/rules"]""")
            if self.options.bird_entries:
                config.write(f"""
                    [[blocklist.outputs]]
                    format = "bird"
                    path = "{self.outputs}/routes"
                    command = ["birdc", "-s", "{self.outputs}/bird.ctl", "configure"]
                    policy.max_entries = {self.options.bird_entries}""")
        return gateways

    def start_process(
        self, command: list[str | Path], log_path: Path, cgroup: Path | None = None
    ) -> int:
        if cgroup:
            command = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', cgroup, *command]
        log = self.stack.enter_context(log_path.open("w"))
        process = self.stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.stack.callback(process.kill)
        return process.pid

    def start_role(self, role: str, directory: Path, cgroup: Path | None = None) -> int:
        command = [self.options.binary, role, "--config", directory / "config.toml"]
        return self.start_process(command, directory / "log", cgroup)

    def start_bird(self) -> int:
        config_path, routes_path = self.outputs / "bird.conf", self.outputs / "routes"
        routes_path.touch()
        config_path.write_text(f'router id 10.0.0.2; protocol device {{}}\ninclude "{routes_path}";')
        arguments = ["-f", "-c", str(config_path), "-s", f"{self.outputs}/bird.ctl"]
        log_path = self.directory / "bird.log"
        return self.start_process(["bird", *arguments], log_path, self.options.cgroup)

    def start_firewall_bouncer(self) -> int:
        """It fills a set that no rule uses, so that only the gateway's table drops packets."""
        table = {"enabled": True, "table": "crowdsec", "chain": "crowdsec"}
        config = {
            "mode": "nftables",
            "update_frequency": f"{EPOCH_SECONDS}s",
            "pid_dir": str(self.outputs),
            "log_mode": "stdout",
            "api_url": "http://{}:{}/".format(*self.address),
            "api_key": "a test cluster needs none",
            "nftables": {"ipv4": table | {"set-only": True}, "ipv6": {"enabled": False}},
        }
        declaration = "table crowdsec { set crowdsec-blacklists { type ipv4_addr; flags timeout; }; }"
        subprocess.run(["nft", declaration], check=True)
        config_path = self.outputs / "bouncer.yaml"
        config_path.write_text(json.dumps(config))
        log_path = self.directory / "bouncer.log"
        return self.start_process(["crowdsec-firewall-bouncer", "-c", config_path], log_path)

    def fetch_status(self) -> Any:
        connection = http.client.HTTPConnection(*self.address, timeout=60)
        connection.request("GET", "/v1/status", headers={"Connection": "close"})
        status = json.load(connection.getresponse())
        self.results |= {it["epoch"]: it for it in status["epochs"] if it["status"] == "published"}
        return status

    def start_client(self, run_client: Callable[..., None], *arguments: int) -> None:
        def run_and_record_failure() -> None:
            with suppress(OSError, http.client.HTTPException):
                run_client(*arguments)
            self.samples["failed_clients"].append(1)

        threading.Thread(target=run_and_record_failure, daemon=True).start()

    def follow_output(self) -> None:
        """Records when the status first shows that each output has loaded each epoch."""
        previous_epochs: dict[str, int] = {}
        while True:
            for output in self.fetch_status()["blocklist_outputs"]:
                name, epoch = output["format"], (output["blocklist"] or {}).get("epoch")
                if epoch:
                    for loaded_epoch in range(previous_epochs.get(name, epoch) + 1, epoch + 1):
                        delay = time.time() - (loaded_epoch + 1) * EPOCH_SECONDS
                        self.samples[f"close_to_{name}_seconds"].append(delay)
                    previous_epochs[name] = epoch
            time.sleep(0.1)

    def poll_decisions(self, index: int) -> None:
        source_address = (f"127.1.{index // 250}.{index % 250 + 1}", 0)
        connection = http.client.HTTPConnection(*self.address, source_address=source_address)
        headers = {"User-Agent": "crowdsec-firewall-bouncer/v0.0.25"}
        poll_time = time.time() + EPOCH_SECONDS * index / self.options.bouncers
        query = "?startup=true"
        while True:
            sleep_until(poll_time)
            start_time = time.time()
            connection.request("GET", f"/v1/decisions/stream{query}", headers=headers)
            response = connection.getresponse()
            while response.read(1 << 20):
                pass
            name = "first_poll_seconds" if query else "poll_seconds"
            is_served = response.status == 200
            self.samples[name if is_served else f"refused_{name}"].append(time.time() - start_time)
            poll_time, query = start_time + EPOCH_SECONDS, "" if is_served else query

    def read_stream(self) -> None:
        """Records when each result has arrived whole. To save CPU time, it does not decode them."""
        connection, buffer, epoch = socket.create_connection(self.address), bytearray(1 << 18), 0
        connection.sendall(b"GET /v1/stream HTTP/1.0\r\n\r\n")
        while size := connection.recv_into(buffer):
            if not epoch and (match := re.search(rb"id: (\d+)", buffer[: min(size, 1000)])):
                epoch = int(match[1])
            if epoch and buffer.endswith(b"}\n\n", 0, size):
                self.stream_times[epoch].append(time.time())
                epoch = 0

    def send_epochs(self, first_epoch: int) -> None:
        """Starts the readers three epochs before the measured ones."""
        options = self.options
        self.start_client(self.follow_output)
        written_bytes = 0
        for index in range(options.warm_up_epochs + options.epochs):
            closed_hosts = self.botnet.hosts.copy()
            self.botnet.send_epoch(first_epoch + index, active_fraction=(index + 1) / 3)
            if index == options.warm_up_epochs - 3:
                for bouncer_index in range(options.bouncers):
                    self.start_client(self.poll_decisions, bouncer_index)
                for _ in range(options.streams):
                    self.start_client(self.read_stream)
                if options.firewall_bouncer:
                    self.process_ids["bouncer"] = self.start_firewall_bouncer()
            if index == options.warm_up_epochs:
                for name in self.samples.keys() - {"first_poll_seconds", "failed_clients"}:
                    del self.samples[name]
            total_bytes = read_process_counter(self.process_ids["gateway"], "io", "write_bytes")
            sample = self.sample_state(closed_hosts)
            sample["written_mb_per_epoch"] = (total_bytes - written_bytes) / 1e6
            written_bytes = total_bytes
            for name, value in sample.items():
                self.samples[name].append(value)
            latest = {name: round(values[-1], 2) for name, values in list(self.samples.items())}
            print(f"epoch {index}: {latest}", file=sys.stderr)

    def sample_state(self, hosts: Addresses) -> dict[str, float]:
        sampled_hosts = self.botnet.random.choice(hosts, FIREWALL_SAMPLE_SIZE)
        sample = {
            "bots_dropped_percent": measure_dropped_percent(sampled_hosts),
            "heavy_bots_dropped_percent": measure_dropped_percent(hosts[:HEAVY_HOST_COUNT]),
        }
        for name, process_id in self.process_ids.items():
            for label, key in (("resident", "VmRSS"), ("peak", "VmHWM")):
                sample[f"{name}_{label}_mib"] = read_process_counter(process_id, "status", key) / 1024
        if self.options.cgroup:
            sample["cgroup_unreclaimable_mib"] = read_unreclaimable_bytes(self.options.cgroup) / 2**20
        if self.options.bird_entries:
            routes = set(re.findall(r"route (\S+)", (self.outputs / "routes").read_text()))
            sample["added_routes_per_epoch"], self.routes = len(routes - self.routes), routes
        return sample

    def print_report(self, epochs: range) -> None:
        results = [self.results[epoch] for epoch in epochs if epoch in self.results]
        for result in results:
            latency = result["latency_ms"] / 1000
            self.samples["close_to_result_seconds"].append(latency)
            full_count = len(result["contributors"]) - len(result["partial_contributors"])
            self.samples["full_contributors"].append(full_count)
            for end_time in self.stream_times[result["epoch"]]:
                delay = end_time - (result["epoch"] + 1) * EPOCH_SECONDS - latency
                self.samples["result_to_stream_seconds"].append(delay)
        print(f"published_epochs: {len(results)} of {len(epochs)}")
        for name, values in sorted(self.samples.items()):
            extremes = f"min {min(values):.2f}, max {max(values):.2f}, last {values[-1]:.2f}"
            print(f"{name}: median {statistics.median(values):.2f}, {extremes}, n {len(values)}")
        if self.options.firewall_bouncer:
            bans = subprocess.check_output(["nft", "list table crowdsec"], text=True, timeout=60)
            print(f"bouncer_bans: {bans.count(' expires ')}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--hosts", type=int, default=30_000)
    parser.add_argument("--max-entries", type=int, default=50_000)
    parser.add_argument("--bird-entries", type=int, default=0, help="adds an output to BIRD")
    parser.add_argument("--firewall-bouncer", action="store_true", help="runs CrowdSec's bouncer")
    parser.add_argument("--cgroup", type=Path, help="limits the gateway, its nft and its BIRD")
    parser.add_argument("--bouncers", type=int, default=0)
    parser.add_argument("--streams", type=int, default=0)
    parser.add_argument("--warm-up-epochs", type=int, default=6, help="at least 3")
    parser.add_argument("--epochs", type=int, default=6)
    options = parser.parse_args()
    if len(socket.if_nameindex()) > 1:
        parser.error("it changes the firewall, so run it with `unshare --net`")
    if len(os.sched_getaffinity(0)) < 4:
        parser.error("it needs at least 4 CPUs, of which the measured gateway gets 2")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        time.sleep(5)
        first_epoch = int(time.time()) // EPOCH_SECONDS + 1
        benchmark.send_epochs(first_epoch)
        end_epoch = first_epoch + options.warm_up_epochs + options.epochs
        sleep_until(end_epoch * EPOCH_SECONDS + 9)
        benchmark.print_report(range(end_epoch - options.epochs, end_epoch))


if __name__ == "__main__":
    main()
