"""Runs a local cluster of unchanged processes, and drives it through its documented interfaces."""

import contextlib
import http.server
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
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY = str(Path(os.environ.get("SODALIS_BINARY", "target/release/sodalis")).resolve())
IS_CONTROL = "--control" in sys.argv
# A small sketch saves CPU time. It has no effect on what a gateway does with a result.
SMALL_LAYOUT = '[layout]\nipv4_scope = "45.0.0.0/8"\nipv4_row_capacity = 8192\nipv6_row_capacity = 256\nmax_probed_port = 1023\n'
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    """A precondition of the scenario does not hold."""


def wait_until(predicate, timeout, description, interval=0.05):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(interval)
    return value


def enter_namespaces():
    """Executes this script again in new mount and network namespaces, whose only interface is lo."""
    if os.environ.get("TESTBED_IN_NAMESPACES") != "1":
        os.environ["TESTBED_IN_NAMESPACES"] = "1"
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        if subprocess.run(["unshare", *user_options, "--mount", "--net", "true"], check=False).returncode != 0:
            raise SetupError("cannot create namespaces")
        os.execvp("unshare", ["unshare", *user_options, "--mount", "--net", sys.executable, "-u", "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def mount_small_disk(directory, size="64m"):
    """Moves the contents of directory to a tmpfs at the same path. It requires enter_namespaces."""
    saved_directory = directory.with_name(directory.name + ".saved")
    directory.rename(saved_directory)
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", directory], check=True)
    try:
        shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=False)


class DiskFiller:
    """Appends to a file in directory whenever space is free, as a runaway log would."""

    def __init__(self, directory):
        self.path, self.stop_event = directory / "filler", threading.Event()
        self.file = self.path.open("wb", buffering=0)
        self.fill_disk()
        self.thread = threading.Thread(target=self.keep_disk_full, daemon=True)
        self.thread.start()

    def fill_disk(self):
        with contextlib.suppress(OSError):
            while True:
                self.file.write(bytes(65536))

    def keep_disk_full(self):
        while not self.stop_event.wait(0.02):
            self.fill_disk()

    def free_disk(self):
        self.stop_event.set()
        self.thread.join()
        self.file.close()
        self.path.unlink()


def encode_netflow_v5(records):
    """Each record is (source, destination, protocol, source_port, destination_port, tcp_flags, packets, bytes)."""
    header = struct.pack("!HHIIIIBBH", 5, len(records), 1000, int(time.time()), 0, 0, 0, 0, 0x4001)
    return header + b"".join(
        struct.pack("!IIIHHIIIIHHxBBBHHBBxx", source, destination, 0, 1, 2, packets, octets, 900, 900,
                    source_port, destination_port, flags, protocol, 0, 0, 0, 0, 0)
        for source, destination, protocol, source_port, destination_port, flags, packets, octets in records)


class Gateway:
    def __init__(self, description):
        self.description = description
        self.name, self.pid = description["name"], description["pid"]
        self.config_path = Path(description["command"][-1])
        self.data_directory = Path(description["data_dir"])
        self.original_config = self.config_path.read_text()
        self.log_path = self.config_path.parent / "restarted.log"
        self.flow_address = ("127.0.0.1", int(description["flow_addr"].rsplit(":", 1)[1]))
        self.unused_space = ipaddress.ip_network(description["unused_space"][0])
        self.address_space = ipaddress.ip_network(description["address_space"][0])
        self.child = None

    def send_request(self, path, method="GET", body=None, headers=None, timeout=15):
        """Returns (status, text, headers). The status is 0 if the connection failed."""
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json", **(headers or {})}
        request = urllib.request.Request(f"http://{self.description['http_addr']}{path}", data, headers, method=method)
        try:
            with OPENER.open(request, timeout=timeout) as response:
                return response.status, response.read().decode(), response.headers
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode(), error.headers
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), {}

    def get_json(self, path):
        status, text, _ = self.send_request(path)
        return json.loads(text) if status == 200 else None

    def get_lines(self, path):
        status, text, _ = self.send_request(path)
        return [json.loads(line) for line in text.splitlines()] if status == 200 else None

    def get_entries(self):
        """Returns the blocklist by prefix, or None unless the status is 200."""
        blocklist = self.get_json("/v1/blocklist")
        return None if blocklist is None else {entry["prefix"]: entry for entry in blocklist["entries"]}

    def stop_process(self, signal_number=signal.SIGTERM):
        os.kill(self.pid, signal_number)
        if self.child:
            self.child.wait(30)
        else:
            wait_until(lambda: not is_running(self.pid), 30, f"the exit of {self.name}")

    def write_config(self, tables="", top_level_keys=""):
        self.config_path.write_text(f"{top_level_keys}\n{self.original_config}\n{tables}\n")

    def start_process(self, environment=None):
        with self.log_path.open("a") as log_file:
            self.child = subprocess.Popen(self.description["command"], stdout=log_file, stderr=log_file,
                                          env={**os.environ, "TOKIO_WORKER_THREADS": "2", **(environment or {})})
        self.pid = self.child.pid

    def wait_for_catch_up(self, timeout=60):
        wait_until(lambda: self.get_json("/v1/epochs/latest?summary=true"), timeout, f"the catch-up of {self.name}")

    def restart_with_config(self, tables="", top_level_keys=""):
        self.stop_process()
        self.write_config(tables, top_level_keys)
        self.start_process()
        self.wait_for_catch_up()


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, directory, epoch_seconds):
        self.directory, self.epoch_seconds = directory, epoch_seconds
        processes = json.loads((directory / "cluster" / "cluster.json").read_text())["processes"]
        self.gateways = [Gateway(process) for process in processes if process["role"] == "gateway"]
        self.aggregators = [process for process in processes if process["role"] == "aggregator"]
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.children = []
        # These addresses are sent as scanners in every epoch.
        self.active_scanners = set()
        self.stop_event = threading.Event()
        threading.Thread(target=self.send_active_scanners, daemon=True).start()

    def wait_for_next_epoch(self):
        epoch = int(time.time()) // self.epoch_seconds + 1
        time.sleep(max(0.0, (epoch + 0.2) * self.epoch_seconds - time.time()))
        return epoch

    def send_records(self, gateway, records):
        for index in range(0, len(records), 30):
            self.socket.sendto(encode_netflow_v5(records[index:index + 30]), gateway.flow_address)
            if index % 1500 == 1470:
                time.sleep(0.001)

    def send_scans(self, addresses, gateways=None):
        """Sends the flow records of 6 Telnet probes from each address to each gateway's collector."""
        sources = [int(ipaddress.ip_address(address)) for address in addresses]
        for gateway in gateways or self.gateways[:3]:
            first_target = int(gateway.unused_space[1])
            self.send_records(gateway, [(source, first_target + index, 6, 40000, 23, 2, 1, 40)
                                        for source in sources for index in range(6)])

    def send_active_scanners(self):
        while not self.stop_event.is_set():
            self.wait_for_next_epoch()
            self.send_scans(list(self.active_scanners))

    def release_scanners(self, addresses, gateways=None):
        """Sends scans until one published epoch has all of addresses, and returns that result."""
        for _ in range(10):
            epoch = self.wait_for_next_epoch()
            self.send_scans(addresses, gateways)
            result = self.wait_for_result(epoch)
            if {f"{address}/32" for address in addresses} <= list_hosts(result):
                return result
        raise SetupError("no epoch released the scanners")

    @contextlib.contextmanager
    def pause_aggregators(self):
        for aggregator in self.aggregators:
            os.kill(aggregator["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for aggregator in self.aggregators:
                os.kill(aggregator["pid"], signal.SIGCONT)

    def list_configurations(self):
        history = tomllib.loads((self.directory / "cluster" / "consortium.toml").read_text())
        return [version["configuration"] for version in history["versions"]]

    def wait_for_result(self, epoch):
        return wait_until(lambda: self.gateways[0].get_json(f"/v1/epochs/{epoch}"), 60, f"the result of epoch {epoch}")


def list_hosts(result):
    return {host for source in result.get("sources", []) for host in source["hosts"]}


@contextlib.contextmanager
def start_cluster(member_count=6, epoch_seconds=2, settings=SMALL_LAYOUT, options=()):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        directory = Path(name)
        command = [BINARY, "cluster", "up", "--dir", directory / "cluster", "--members", str(member_count),
                   "--epoch-seconds", str(epoch_seconds), *options]
        if settings:
            (directory / "settings.toml").write_text(settings)
            command += ["--settings", directory / "settings.toml"]
        if "BASE_PORT" in os.environ:
            command += ["--base-port", os.environ["BASE_PORT"]]
        with (directory / "launcher.log").open("w") as log_file:
            launcher = subprocess.Popen(command, stdout=log_file, stderr=log_file, start_new_session=True)
        cluster = None
        try:
            wait_until((directory / "cluster" / "cluster.json").exists, 90, "cluster.json")
            time.sleep(0.2)
            cluster = Cluster(directory, epoch_seconds)
            yield cluster
        except SetupError:
            for gateway in cluster.gateways if cluster else []:
                status = gateway.get_json("/v1/status") or {}
                print(gateway.name, status.get("blocklist"), [epoch.get("reason", epoch["status"]) for epoch in status.get("epochs", [])[-8:]])
            raise
        finally:
            if cluster:
                cluster.stop_event.set()
                for child in [gateway.child for gateway in cluster.gateways] + cluster.children:
                    if child:
                        child.kill()
                        child.wait()
            with contextlib.suppress(ProcessLookupError):
                os.killpg(launcher.pid, signal.SIGCONT)
            launcher.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                launcher.wait(10)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(launcher.pid, signal.SIGKILL)


class WebhookReceiver:
    """Records each accepted request. It answers 503 to the Authorization values in refused_authorizations."""

    def __init__(self):
        self.requests, self.refused_authorizations = [], set()
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                authorization = self.headers.get("Authorization")
                is_refused = authorization in receiver.refused_authorizations
                if not is_refused:
                    receiver.requests.append({"authorization": authorization, "byte_count": len(body), **json.loads(body)})
                with contextlib.suppress(OSError):
                    self.send_response(503 if is_refused else 200)
                    self.send_header("Content-Length", "0")
                    self.end_headers()

            def log_message(self, *arguments):
                pass

        port = int(os.environ["BASE_PORT"]) + 99 if "BASE_PORT" in os.environ else 0
        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}/events"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def list_events(self, authorization=None):
        return [event for request in list(self.requests) if request["authorization"] == authorization
                for event in request["events"]]

    def compute_listed_prefixes(self, authorization=None):
        """Applies the requests as docs/reference/events.md prescribes."""
        prefixes = set()
        for request in list(self.requests):
            if request["authorization"] == authorization:
                prefixes = apply_events(set() if request["compacted"] else prefixes, request["events"])
        return prefixes


def apply_events(prefixes, events):
    for event in events:
        if event["type"] in ("source_listed", "source_changed"):
            prefixes.add(event["prefix"])
        elif event["type"] == "source_expired":
            prefixes.discard(event["prefix"])
    return prefixes


def run_scenario(scenario):
    """scenario returns the description of the bug, or None. Exits with 1, 0, or 2 for a failed set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        failure = scenario()
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"BUG: {failure}" if failure else "OK: the bug did not show")
    sys.exit(1 if failure else 0)
