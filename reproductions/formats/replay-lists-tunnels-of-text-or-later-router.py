"""`evaluate` reports steady tunnels as a flood from text files, and from a router that starts later in a shared file.

The traffic is constant and has no attack but a SYN flood after the warm-up, which must be reported.
The inactive timeout is 60 s. --control uses 0 s, and starts both routers at once.
"""

import json

from flow_inputs import (
    DELTA_FIELDS,
    IS_CONTROL,
    MEMBER_SETTINGS,
    START_SECONDS,
    TIME_FIELDS,
    IpfixExporter,
    create_member,
    encode_export_packet,
    encode_template,
    run_check,
    run_evaluate,
    write_pcap,
)

INACTIVE_TIMEOUT, ACTIVE_TIMEOUT = 0 if IS_CONTROL else 60, 60
FIELDS = DELTA_FIELDS + TIME_FIELDS
NETWORK = MEMBER_SETTINGS.split('"')[1].rsplit(".", 1)[0]
ATTACKER = "47.1.1.1"


def generate_rows(router_offsets):
    """Yields (export time, router, row). Only the last router has tunnels."""
    for offset in range(max(router_offsets) + 200):
        seconds = START_SECONDS + offset
        millis, idle_millis = seconds * 1000, (seconds - INACTIVE_TIMEOUT) * 1000
        for index, router_offset in enumerate(router_offsets):
            router, age = f"192.0.2.{index + 1}", offset - router_offset
            if age < 0:
                continue
            yield seconds, router, ("46.0.0.1", f"{NETWORK}.20", 6, 443, 30000 + offset, 0x18, 1, 1400, idle_millis, idle_millis)
            if index == len(router_offsets) - 1 and age % 2 == 0:
                packet_count = 20_000 * ACTIVE_TIMEOUT
                yield seconds, router, (f"45.{10 + age % ACTIVE_TIMEOUT}.1.1", f"{NETWORK}.10", 47, 0, 0, 0, packet_count,
                                        packet_count * 900, millis - ACTIVE_TIMEOUT * 1000, millis)
            if index == len(router_offsets) - 1 and 30 <= age < 40:
                yield seconds, router, (ATTACKER, f"{NETWORK}.30", 6, 30000 + offset, 80, 2, 300_000, 18_000_000, millis - 1000, millis)


def write_capture(path, rows):
    exporters, frames = {}, []
    for seconds, router, row in rows:
        exporter = exporters.setdefault(router, IpfixExporter())
        payloads = [exporter.encode_message(seconds, [encode_template(256, FIELDS)]), *exporter.encode_rows(seconds, 256, FIELDS, [row])]
        frames += [(seconds, encode_export_packet(payload, source=router)) for payload in payloads]
    write_pcap(path, frames)


def write_json(path, rows):
    names = ["src_addr", "dst_addr", "proto", "src_port", "dst_port", "tcp_flags", "packets", "bytes"]
    messages = [dict(zip(names, row, strict=False), sampler_address=router, sampling_rate=1, time_received_ns=seconds * 10**9,
                     time_flow_start_ns=row[-2] * 10**6, time_flow_end_ns=row[-1] * 10**6) for seconds, router, row in rows]
    path.write_text("".join(json.dumps(message) + "\n" for message in messages))


def write_csv(path, rows):
    """Writes the time of receipt only to received.csv."""
    lines = [["sa", "da", "pr", "sp", "dp", "flg", "ipkt", "ibyt", "ts", "te", "ra", "tr"]]
    lines += [[*row[:-2], row[-2] // 1000, row[-1] // 1000, router, seconds] for seconds, router, row in rows]
    column_count = 12 if path.name == "received.csv" else 11
    path.write_text("".join(",".join(map(str, line[:column_count])) + "\n" for line in lines))


def check_tunnels(directory):
    faults = []
    for name, write_file in [("a.pcap", write_capture), ("a.jsonl", write_json), ("received.csv", write_csv), ("a.csv", write_csv)]:
        for router_offsets in [[0], [0, 0 if IS_CONTROL else 400]]:
            member_directory = create_member(directory / f"{name}-{len(router_offsets)}")
            write_file(member_directory / name, generate_rows(router_offsets))
            text = json.dumps(run_evaluate(member_directory)[1])
            has_tunnel, has_attacker = '"45.' in text, '"47.1.1.' in text
            print(f"{name} router_offsets={router_offsets} has_tunnel={has_tunnel} has_attacker={has_attacker}")
            faults += [name] * (has_tunnel or not has_attacker)
    return bool(faults), f"{len(faults)} of 8 files report a tunnel or miss the attacker"


run_check(check_tunnels)
