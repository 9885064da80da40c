"""A local cluster of unchanged `sodalis` processes, with NetFlow v5 scan traffic on loopback."""

import contextlib
import http.client
import ipaddress
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BINARY = os.environ.get("SODALIS_BINARY", "target/release/sodalis")
OLD_BINARY = os.environ.get("SODALIS_OLD_BINARY")
BASE_PORT = int(os.environ.get("BASE_PORT", "18000"))
IS_CONTROL = "--control" in sys.argv
# A small sketch, so that epochs of 1 s need few cores.
SMALL_LAYOUT = """[layout]
ipv4_scope = "45.0.0.0/8"
ipv4_shard_count = 1
ipv4_row_capacity = 4096
ipv6_row_capacity = 256
max_probed_port = 1023
"""


class SetupError(Exception):
    pass


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.05)
    return value


def run_sodalis(*arguments, binary=BINARY, timeout_seconds=200, prefix=(), cwd=None):
    command = [*prefix, os.path.abspath(binary), *map(str, arguments)]
    return subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout_seconds, cwd=cwd,
        check=False
    )


def require_success(process):
    if process.returncode != 0:
        raise SetupError(f"{process.args[1:3]} exited with {process.returncode}: {process.stdout[-400:]}")
    return process


def parse_json_lines(data):
    return [json.loads(line) for line in data.splitlines() if line.strip()]


def encode_netflow_v5(records):
    """Encodes (source, destination) pairs as one-packet SYN flows to port 23."""
    header = struct.pack("!HHIIIIBBH", 5, len(records), 1000, int(time.time()), 0, 0, 0, 0, 0x4001)
    record_format = "!IIIHHIIIIHHxBBBHHBBxx"
    return header + b"".join(
        struct.pack(record_format, source, destination, 0, 1, 2, 1, 40, 900, 900, 40000, 23, 2, 6, 0, 0, 0, 0, 0)
        for source, destination in records
    )


class Cluster:
    def __init__(self, directory, binary=BINARY, member_count=6, epoch_seconds=1, settings=SMALL_LAYOUT,
                 base_port=BASE_PORT, options=()):
        self.root, self.binary, self.epoch_seconds = Path(directory) / "cluster", binary, epoch_seconds
        hosts_path, settings_path = Path(directory) / "hosts.toml", Path(directory) / "settings.toml"
        hosts_path.write_text("".join(f'{key} = ["127.0.0.1"]\n' for key in ("a", "b", "c", "gateways")))
        settings_path.write_text(settings)
        require_success(run_sodalis(
            "cluster", "init", "--dir", self.root, "--hosts", hosts_path, "--base-port", base_port, "--members",
            member_count, "--epoch-seconds", epoch_seconds, "--settings", settings_path, *options, binary=binary))
        topology = json.loads((self.root / "topology.json").read_text())
        self.first_epoch = topology["specification"]["first_epoch"]
        self.specifications = {process["name"]: process for process in topology["processes"]}
        self.nodes = [name for name, it in self.specifications.items() if it["role"] == "aggregator"]
        self.gateways = [name for name, it in self.specifications.items() if it["role"] == "gateway"]
        self.processes = {}
        self.source_count = 3
        self.is_stopped = threading.Event()

    def get_directory(self, name):
        return self.root / f"{self.specifications[name]['role']}s" / name

    def get_config_path(self, name):
        return self.get_directory(name) / "config.toml"

    def get_data_directory(self, name):
        return self.get_directory(name) / "data"

    def get_current_epoch(self):
        return int(time.time()) // self.epoch_seconds

    def add_settings(self, name, top_level="", tables=""):
        path = self.get_config_path(name)
        path.write_text(top_level + "\n" + path.read_text() + "\n" + tables + "\n")

    def start_processes(self, names, binary=None, prefix=()):
        for name in names:
            command = [*prefix, os.path.abspath(binary or self.binary), self.specifications[name]["role"], "--config",
                       self.get_config_path(name)]
            with (self.get_directory(name) / "output.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    command, stdout=log_file, stderr=log_file, env={**os.environ, "TOKIO_WORKER_THREADS": "2"})

    def stop_processes(self, names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(30)

    def send_request(self, name, path, timeout_seconds=10):
        """Returns the status and the body. The status is 0 if the response is absent or incomplete."""
        connection = http.client.HTTPConnection("127.0.0.1", self.specifications[name]["port"] + 1, timeout_seconds)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, getattr(error, "partial", b"")
        finally:
            connection.close()

    def get_json(self, name, path, timeout_seconds=10):
        status, body = self.send_request(name, path, timeout_seconds)
        return json.loads(body) if status == 200 else None

    def wait_for_published(self, name="m01", first_epoch=None, timeout_seconds=90):
        """Returns the first `latest` result that is published and not before `first_epoch`."""
        first_epoch = first_epoch or self.get_current_epoch()

        def find_result():
            result = self.get_json(name, "/v1/epochs/latest")
            return result if result and result["status"] == "published" and result["epoch"] >= first_epoch else None

        return wait_until(find_result, timeout_seconds, f"published result at {name}")

    def list_sources(self, epoch):
        """Returns the scanners of `epoch`. No other epoch of a run has their /24s."""
        first_index = (epoch - self.first_epoch) * self.source_count
        return [(45 << 24) + ((first_index + index) % 65536 << 8) + 7 for index in range(self.source_count)]

    def send_probes(self, sender, name, source, offsets=range(1, 7)):
        unused_start = int(ipaddress.ip_address("10.0.0.0"))
        datagram = encode_netflow_v5([(source, unused_start + offset) for offset in offsets])
        sender.sendto(datagram, ("127.0.0.1", self.specifications[name]["port"] + 2))

    def start_traffic(self):
        def send_epochs():
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                while True:
                    epoch = self.get_current_epoch() + 1
                    if self.is_stopped.wait((epoch + 0.3) * self.epoch_seconds - time.time()):
                        return
                    for source in self.list_sources(epoch):
                        for name in self.gateways:
                            self.send_probes(sender, name, source)

        threading.Thread(target=send_epochs, daemon=True).start()

    def start_all(self):
        self.start_processes(self.nodes + self.gateways)
        self.start_traffic()
        return self.wait_for_published()

    def run_backup(self, name, output_directory, **options):
        return run_sodalis("backup", "--config", self.get_config_path(name), "--output", output_directory, **options)

    def replace_data_directory(self, name, backup_directory=None):
        shutil.rmtree(self.get_data_directory(name))
        if backup_directory:
            shutil.copytree(backup_directory, self.get_data_directory(name))

    def stop_all(self):
        self.is_stopped.set()
        self.stop_processes(list(self.processes), signal.SIGKILL)


@contextlib.contextmanager
def create_cluster(**options):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        cluster = Cluster(directory, **options)
        try:
            yield cluster, Path(directory)
        finally:
            cluster.stop_all()


def run_test(test):
    """`test` returns whether the bug shows, and a description."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, description = test()
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"SETUP FAILED: {error}", flush=True)
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}", flush=True)
    sys.exit(int(has_bug))


def enter_mount_namespace():
    """Runs the script again in its own mount namespace."""
    if "SODALIS_TEST_NAMESPACE" not in os.environ:
        os.environ["SODALIS_TEST_NAMESPACE"] = "1"
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", *user_options, "--mount", sys.executable, *sys.argv])


def create_slow_disk_prefix(fsync_milliseconds):
    """Returns a command prefix that delays each fsync. With -D the command remains the caller's child."""
    return ["strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=fsync", "-e",
            f"inject=fsync:delay_exit={fsync_milliseconds}ms"]
