"""Gives the same export datagrams to five members, through `replay` or a live cluster.

`generate_datagrams(address_space, start_seconds)` yields (Unix seconds, payload). Both functions return the listed
hosts of each published epoch, by the seconds from `start_seconds` to its start.
"""

import itertools
import json
import random
import socket
import subprocess
import time

from flow_inputs import (
    BINARY,
    DELTA_FIELDS,
    START_SECONDS,
    TIME_FIELDS,
    IpfixExporter,
    encode_template,
    get_flow_address,
    get_text,
    run_cluster,
    write_export_capture,
)

SAMPLED_FIELDS = DELTA_FIELDS + TIME_FIELDS + [(34, 4)]


def parse_results(text, start_seconds):
    results = [result for result in map(json.loads, text.splitlines()) if result["status"] == "published"]
    print("epochs that are truncated or have partial contributors:", sum(it["truncated"] or bool(it["partial_contributors"]) for it in results))
    return {result["epoch"] * 10 - start_seconds: {host for source in result["sources"] for host in source["hosts"]} for result in results}


def replay_captures(directory, generate_datagrams, rotation_seconds=86_400):
    for index in range(5):
        member_directory, address_space = directory / f"recording/members/m{index}", f"77.{index}.0.0/16"
        member_directory.mkdir(parents=True)
        (member_directory / "member.toml").write_text(f'address_space = ["{address_space}"]\n')
        datagrams = generate_datagrams(address_space, START_SECONDS)
        for file_index, group in itertools.groupby(datagrams, lambda datagram: int(datagram[0] - START_SECONDS) // rotation_seconds):
            write_export_capture(member_directory / f"edge-{file_index:03}.pcap", group)
    output_path = directory / "results.jsonl"
    subprocess.run([BINARY, "replay", directory / "recording", "--output", output_path], check=True, timeout=280)
    return parse_results(output_path.read_text(), START_SECONDS)


def send_to_live_cluster(directory, generate_datagrams):
    with run_cluster(directory) as processes, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        gateways = [process for process in processes if process["role"] == "gateway"]
        start_seconds = (int(time.time() + 4) // 10 + 1) * 10
        datagrams = [(seconds, payload, get_flow_address(gateway)) for gateway in gateways
                     for seconds, payload in generate_datagrams(gateway["address_space"][0], start_seconds)]
        for seconds, payload, address in sorted(datagrams, key=lambda datagram: datagram[0]):
            time.sleep(max(0, seconds - time.time()))
            sender.sendto(payload, address)
        time.sleep(4)
        return parse_results(get_text(gateways[0], "/v1/epochs?after=0"), start_seconds)


def generate_pulses(address_space, start_seconds, pulse_offsets, pulse_seconds, tcp_timeout=0, other_timeout=0):
    """Yields the datagrams of an exporter that sends in every second, and samples 1 in 1,000.

    In each pulse, 10 sources send 2M SYNs. Idle TCP connections are exported after `tcp_timeout`, other flows after `other_timeout`.
    """
    exporter, network, generator = IpfixExporter(), address_space.rsplit(".", 1)[0], random.Random(1)
    for offset in range(pulse_offsets[-1] + 20):
        seconds = start_seconds + offset
        if offset % 10 == 0:
            yield seconds, exporter.encode_message(seconds, [encode_template(256, SAMPLED_FIELDS)])
        tcp_times, other_times = ([(seconds - timeout) * 1000] * 2 for timeout in (tcp_timeout, other_timeout))
        rows = [("46.0.0.1", f"{network}.20", protocol, 443, generator.randrange(10_000, 50_000), flags, 1, 1400, *times, 1000)
                for protocol, flags, times in ((6, 0x18, tcp_times), (17, 0, other_times)) for _ in range(20)]
        if any(0 <= offset - pulse_offset < pulse_seconds for pulse_offset in pulse_offsets):
            rows += [(f"45.{10 + index % 10}.1.1", f"{network}.10", 6, generator.randrange(10_000, 50_000), 80, 2, 1, 60, *other_times, 1000)
                     for index in range(2000 // pulse_seconds)]
        generator.shuffle(rows)
        for payload in exporter.encode_rows(seconds, 256, SAMPLED_FIELDS, rows):
            yield seconds + 0.5, payload
