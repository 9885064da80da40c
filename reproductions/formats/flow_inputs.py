"""Encoders for flow exports, and functions that run `sodalis evaluate` and `sodalis cluster up`."""

import contextlib
import ipaddress
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY = os.environ.get("SODALIS_BINARY", "sodalis")
BASE_PORT = int(os.environ.get("BASE_PORT", "22000"))
IS_CONTROL = "--control" in sys.argv
START_SECONDS = 1_790_000_000
MEMBER_SETTINGS = 'address_space = ["198.18.0.0/16", "2001:db8:100::/40"]\nunused_space = ["198.18.128.0/18"]\n'
EXACT_THRESHOLD_SETTINGS = "flood_baseline_seconds = 0\nflood_noise_packets_per_second = 0\n"
# Source and destination address, protocol, ports, TCP flags, packetDeltaCount, octetDeltaCount.
KEY_FIELDS = [(8, 4), (12, 4), (4, 1), (7, 2), (11, 2), (6, 1)]
DELTA_FIELDS = KEY_FIELDS + [(2, 4), (1, 8)]
# flowStartMilliseconds and flowEndMilliseconds.
TIME_FIELDS = [(152, 8), (153, 8)]


class SetupError(Exception):
    pass


def encode_address(address):
    return ipaddress.ip_address(address).packed


def encode_set(set_id, body):
    return struct.pack("!HH", set_id, 4 + len(body)) + body


def encode_fields(fields):
    """Each field is (element, length) or (element, length, enterprise_number)."""
    return b"".join(
        struct.pack("!HH", *field) if len(field) == 2 else struct.pack("!HHI", field[0] | 0x8000, *field[1:])
        for field in fields
    )


def encode_template(template_id, fields, version=10):
    return encode_set(0 if version == 9 else 2, struct.pack("!HH", template_id, len(fields)) + encode_fields(fields))


def encode_options_template(template_id, scopes, fields, version=10):
    counts = (4 * len(scopes), 4 * len(fields)) if version == 9 else (len(scopes + fields), len(scopes))
    body = struct.pack("!HHH", template_id, *counts) + encode_fields(scopes + fields) + bytes(2)
    return encode_set(1 if version == 9 else 3, body)


def encode_data(template_id, fields, rows):
    def encode_value(length, value):
        return encode_address(value) if isinstance(value, str) else value.to_bytes(length, "big")

    values = (encode_value(field[1], value) for row in rows for field, value in zip(fields, row, strict=True))
    return encode_set(template_id, b"".join(values))


class IpfixExporter:
    """Numbers its messages by their data records, so that a collector sees no sequence gap."""

    def __init__(self, domain_id=0):
        self.domain_id = domain_id
        self.sequence_number = 0

    def encode_message(self, seconds, sets, record_count=0):
        body = b"".join(sets)
        header = struct.pack("!HHIII", 10, 16 + len(body), int(seconds), self.sequence_number, self.domain_id)
        self.sequence_number += record_count
        return header + body

    def encode_rows(self, seconds, template_id, fields, rows, rows_per_message=20):
        chunks = [rows[index : index + rows_per_message] for index in range(0, len(rows), rows_per_message)]
        return [self.encode_message(seconds, [encode_data(template_id, fields, chunk)], len(chunk)) for chunk in chunks]


def encode_ipv4(source, destination, protocol, payload, identification=1, fragment_word=0):
    header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(payload), identification, fragment_word, 64, protocol, 0)
    return header + encode_address(source) + encode_address(destination) + payload


def encode_udp(source_port, destination_port, payload):
    return struct.pack("!HHHH", source_port, destination_port, 8 + len(payload), 0) + payload


def encode_export_packet(payload, source="192.0.2.1", source_port=50000, destination="192.0.2.200", destination_port=2055):
    return encode_ipv4(source, destination, 17, encode_udp(source_port, destination_port, payload))


def write_pcap(path, timed_frames, link_type=101):
    """Writes (seconds, frame) pairs. Link type 101 is raw IP."""
    with open(path, "wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 262144, link_type))
        file.writelines(struct.pack("<IIII", int(seconds), int(seconds % 1 * 1e6), len(frame), len(frame)) + frame for seconds, frame in timed_frames)


def write_export_capture(path, timed_payloads):
    write_pcap(path, [(seconds, encode_export_packet(payload)) for seconds, payload in timed_payloads])


def create_member(directory, extra_settings=""):
    member_directory = Path(directory) / "member"
    member_directory.mkdir(parents=True)
    (member_directory / "member.toml").write_text(MEMBER_SETTINGS + extra_settings)
    return member_directory


def run_evaluate(member_directory, detection_settings=""):
    """Returns the printed report, and the JSON line of each epoch."""
    output_path = member_directory.parent / "epochs.jsonl"
    command = [BINARY, "evaluate", member_directory, "--output", output_path]
    if detection_settings:
        settings_path = member_directory.parent / "detection.toml"
        settings_path.write_text(detection_settings)
        command += ["--detection", settings_path]
    process = subprocess.run(command, capture_output=True, text=True, timeout=240)  # noqa: PLW1510
    if process.returncode != 0:
        raise SetupError(f"evaluate exited with {process.returncode}: {process.stderr[-400:]}")
    return process.stdout, [json.loads(line) for line in output_path.read_text().splitlines()]


def list_voted_hosts(epochs):
    return sorted({host for epoch in epochs for host in epoch["hosts"]})


def get_fault_section(report):
    return report[report.index("Faults of exporters") :].rstrip()


def get_text(process, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(f"http://{process['http_addr']}{path}")
    try:
        return opener.open(request, timeout=10).read().decode()
    except (urllib.error.URLError, OSError):
        return None


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.05)
    return value


def get_flow_address(process):
    return "127.0.0.1", int(process["flow_addr"].rsplit(":", 1)[1])


@contextlib.contextmanager
def run_cluster(directory, *options):
    """Yields the process list of a new local cluster."""
    root = Path(directory) / "cluster"
    command = [BINARY, "cluster", "up", "--dir", root, "--base-port", str(BASE_PORT), *map(str, options)]
    launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    try:
        wait_until((root / "cluster.json").exists, 90, "cluster.json")
        time.sleep(0.3)
        yield json.loads((root / "cluster.json").read_text())["processes"]
    finally:
        launcher.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(15)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(launcher.pid, signal.SIGKILL)


def run_check(check_bug):
    """Calls `check_bug(directory)`, which returns (has_bug, summary), and exits with 1, 0 or 2."""
    try:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            has_bug, summary = check_bug(Path(directory))
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)
