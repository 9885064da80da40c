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


def read_config(directory: Path) -> dict[str, Any]:
    return tomllib.loads((directory / "config.toml").read_text())


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.split(":")
    return host, int(port)


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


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
        replaced = self.random.choice(len(self.hosts), len(self.hosts) // 100, replace=False)
        self.hosts[replaced], self.probe_counts[replaced] = self.draw_hosts(len(replaced)), 0
        counts = np.maximum(1, FIRST_PROBE_COUNT - self.probe_counts)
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
        gateways = self.create_cluster()
        self.address = parse_address(read_config(gateways[0])["http_listen"])
        listeners = [read_config(path)["collector"]["listen"][0] for path in gateways[:3]]
        self.botnet = Botnet(options.hosts, [parse_address(text) for text in listeners])
        cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cpus[:2])
        self.gateway_id = self.start_role("gateway", gateways[0])
        os.sched_setaffinity(0, cpus[2:])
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
        return gateways

    def start_role(self, role: str, directory: Path) -> int:
        command = [self.options.binary, role, "--config", directory / "config.toml"]
        log = self.stack.enter_context((directory / "log").open("w"))
        process = self.stack.enter_context(subprocess.Popen(command, stderr=log))
        self.stack.callback(process.kill)
        return process.pid

    def fetch_status(self) -> Any:
        connection = http.client.HTTPConnection(*self.address, timeout=60)
        connection.request("GET", "/v1/status", headers={"Connection": "close"})
        return json.load(connection.getresponse())

    def read_process_counter(self, file_name: str, key: str) -> int:
        text = Path(f"/proc/{self.gateway_id}/{file_name}").read_text()
        return int(re.findall(rf"^{key}:\s*(\d+)", text, re.MULTILINE)[0])

    def start_client(self, run_client: Callable[..., None], *arguments: int) -> None:
        def run_and_record_failure() -> None:
            with suppress(OSError, http.client.HTTPException):
                run_client(*arguments)
            self.samples["failed_clients"].append(1)

        threading.Thread(target=run_and_record_failure, daemon=True).start()

    def follow_output(self) -> None:
        """Records when the status first shows that nft has loaded each epoch."""
        previous_epoch = None
        while True:
            status = self.fetch_status()
            epoch = (status["blocklist_outputs"][0]["blocklist"] or {}).get("epoch")
            if epoch and epoch != previous_epoch:
                delay = time.time() - (epoch + 1) * EPOCH_SECONDS
                self.samples["close_to_nftables_seconds"].append(delay)
            previous_epoch = epoch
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
            self.botnet.send_epoch(first_epoch + index, active_fraction=(index + 1) / 3)
            if index == options.warm_up_epochs - 3:
                for bouncer_index in range(options.bouncers):
                    self.start_client(self.poll_decisions, bouncer_index)
                for _ in range(options.streams):
                    self.start_client(self.read_stream)
            if index == options.warm_up_epochs:
                for name in self.samples.keys() - {"first_poll_seconds", "failed_clients"}:
                    del self.samples[name]
            total_bytes = self.read_process_counter("io", "write_bytes")
            self.samples["written_mb_per_epoch"].append((total_bytes - written_bytes) / 1e6)
            self.samples["resident_mib"].append(self.read_process_counter("status", "VmRSS") / 1024)
            written_bytes = total_bytes

    def print_report(self, epochs: range) -> None:
        results = [it for it in self.fetch_status()["epochs"] if it["epoch"] in epochs]
        results = [it for it in results if it["status"] == "published"]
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
        ruleset = subprocess.check_output(["nft", "list", "ruleset"], text=True)
        addresses = re.findall(r"\s([\d.]+) timeout \d", ruleset)
        loaded = [int.from_bytes(socket.inet_aton(text)) for text in addresses]
        print(f"nftables_entries: {len(loaded)}")
        print(f"current_bots_in_nftables: {np.isin(self.botnet.hosts, loaded).mean():.1%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--hosts", type=int, default=30_000)
    parser.add_argument("--max-entries", type=int, default=50_000)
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
