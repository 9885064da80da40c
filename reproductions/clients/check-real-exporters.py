"""Gives one packet stream to several real exporters, one for each member, and compares each member's votes with the manual's rules.

Arguments select the exporters by name. --collector sends to separate collectors. --control sends no attack.
Some differences are the exporter's: pmacct drops orphan fragments, softflowd -b omits reverse ICMP types, and its PSAMP gives no usable interval.
"""

import collections
import contextlib
import json
import os
import random
import signal
import sys
import threading
import time

from real_exporters import (
    ACK,
    FIN,
    GRE,
    PSH,
    RST,
    SETTINGS,
    SPACE,
    SYN,
    UDP,
    encode_frame,
    encode_icmp,
    encode_tcp,
    encode_udp,
    open_link,
    set_common_space,
    start_exporter,
)
from testbed import IS_CONTROL, enter_namespaces, run_scenario, start_cluster

SOFTFLOWD = "softflowd -d -c none -p pid -i tap1 -n 127.0.0.1:{port} -t maxlife=5 -t expint=1 "
AGGREGATE = "aggregate: src_host,dst_host,src_port,dst_port,proto,tos,tcpflags; "
NFPROBE = "pmacctd plugins: nfprobe; nfprobe_receiver: 127.0.0.1:{port}; nfprobe_timeouts: maxlife=5:expint=1:general=2:tcp=2:tcp.rst=2:tcp.fin=2:udp=2:icmp=2; " + AGGREGATE
SFPROBE = "pmacctd plugins: sfprobe; sfprobe_receiver: 127.0.0.1:{port}; sfprobe_agentip: 127.0.0.1; "
EXPORTERS = {
    "soft5": SOFTFLOWD + "-v 5",
    "soft9": SOFTFLOWD + "-v 9",
    "soft10": SOFTFLOWD + "-v 10",
    "soft10-biflow": SOFTFLOWD + "-v 10 -b",
    "soft10-seconds": SOFTFLOWD + "-v 10 -A sec",
    "soft10-nano": SOFTFLOWD + "-v 10 -A nano",
    "soft5-sampled": SOFTFLOWD + "-v 5 -s 7",
    "soft9-sampled": SOFTFLOWD + "-v 9 -s 7",
    "soft10-sampled": SOFTFLOWD + "-v 10 -s 7",
    "soft-psamp": SOFTFLOWD + "-v psamp -s 7",
    "pmacct5": NFPROBE + "nfprobe_version: 5",
    "pmacct9": NFPROBE + "nfprobe_version: 9",
    "pmacct10": NFPROBE + "nfprobe_version: 10",
    "pmacct9-sampled": NFPROBE + "nfprobe_version: 9; sampling_rate: 7",
    "pmacct10-sampled": NFPROBE + "nfprobe_version: 10; sampling_rate: 7",
    "pmacct-sflow": SFPROBE + "sampling_rate: 1",
    "pmacct-sflow-sampled": SFPROBE + "sampling_rate: 7",
    "fprobe5": "fprobe -l 2 -i tap1 -f ip -s 1 -e 5 -d 2 -g 2 -q 10000 127.0.0.1:{port}",
}
WARM_UP_SECONDS, ATTACK_SECONDS = 40, 50
RANDOM = random.Random(1)


def encode_connection(client, server, port, data_count):
    client_port = RANDOM.randrange(32768, 61000)
    steps = [(0, SYN, 0), (1, SYN | ACK, 0), (0, ACK, 0), *[(0, PSH | ACK, 60), (1, PSH | ACK, 300)] * data_count, (0, FIN | ACK, 0), (1, FIN | ACK, 0), (0, ACK, 0)]
    return [encode_tcp(*((server, client, port, client_port) if is_reply else (client, server, client_port, port)), flags, length) for is_reply, flags, length in steps]


def list_scan_classes(net, get_used, get_unused, echo_request, echo_reply, unreachable):
    """Returns (source, name, is_attack, frames of one round). Only a class's own /24 or /48 has its source."""
    rows = []

    def add_class(name, is_attack, count, encode):
        source = net(len(rows) + 1)
        rows.append((source, name, is_attack, [frame for index in range(count) for frame in encode(source, index)]))

    def draw_port():
        return RANDOM.randrange(32768, 61000)

    add_class("SYN scan of unused", True, 30, lambda s, i: [encode_tcp(s, get_unused(), draw_port(), 23, SYN)])
    add_class("UDP scan of unused", True, 30, lambda s, i: [encode_udp(s, get_unused(), draw_port(), 161)])
    add_class("echo scan of unused", True, 30, lambda s, i: [encode_icmp(s, get_unused(), echo_request)])
    add_class("SYN scan of used", True, 40, lambda s, i: [encode_tcp(s, t := get_used(), p := draw_port(), 445, SYN), encode_tcp(t, s, 445, p, RST | ACK)])
    add_class("echo scan of used", True, 80, lambda s, i: [encode_icmp(s, t := get_used(), echo_request), encode_icmp(t, s, echo_reply)])
    add_class("SSH brute force", True, 20, lambda s, i: encode_connection(s, get_used(), 22, 12))
    add_class("web crawler", False, 30, lambda s, i: encode_connection(s, get_used(), 443, 3))
    add_class("web server", False, 30, lambda s, i: encode_connection(get_used(), s, 443, 3))
    add_class("SSH server", False, 20, lambda s, i: encode_connection(get_used(), s, 22, 12))
    add_class("pinged server", False, 80, lambda s, i: [encode_icmp(t := get_used(), s, echo_request), encode_icmp(s, t, echo_reply)])
    add_class("closed port", False, 40, lambda s, i: [encode_tcp(t := get_used(), s, p := draw_port(), 445, SYN), encode_tcp(s, t, 445, p, RST | ACK)])
    add_class("silent server", False, 40, lambda s, i: [encode_tcp(get_used(), s, draw_port(), 445, SYN)])
    add_class("silent pinged server", False, 80, lambda s, i: [encode_icmp(get_used(), s, echo_request)])
    add_class("resolver", False, 60, lambda s, i: [encode_udp(t := get_used(), s, p := draw_port(), 53), encode_udp(s, t, 53, p, 100)])
    add_class("SYN-ACK backscatter", False, 30, lambda s, i: [encode_tcp(s, get_unused(), 80, draw_port(), SYN | ACK)])
    add_class("high port backscatter", False, 30, lambda s, i: [encode_tcp(s, get_unused(), 25565, 1234, RST | ACK)])
    add_class("echo reply backscatter", False, 30, lambda s, i: [encode_icmp(s, get_unused(), echo_reply)])
    add_class("unreachable backscatter", False, 30, lambda s, i: [encode_icmp(s, get_unused(), unreachable, 3)])
    add_class("SYN scan with equal ports", True, 30, lambda s, i: [encode_tcp(s, get_unused(), 80, 80, SYN)])
    return rows


def list_scan_round():
    def get_used():
        return f"198.19.{RANDOM.randrange(100, 250)}.{RANDOM.randrange(1, 255)}"

    def get_unused():
        return f"198.18.{RANDOM.randrange(128, 192)}.{RANDOM.randrange(1, 255)}"

    # An exporter orders a flow's two ends by address, so there are sources below and above the member's space.
    rows = [row for octet in (45, 212) for row in list_scan_classes(lambda n, octet=octet: f"{octet}.{n}.1.7", get_used, get_unused, 8, 0, 3)]
    return rows + list_scan_classes(lambda n: f"2a0e:{n:x}:1::7", lambda: f"2001:db8:100:{RANDOM.randrange(1, 65536):x}::1", lambda: f"2001:db8:180:{RANDOM.randrange(1, 65536):x}::1", 128, 129, 1)


def list_flood_classes():
    """Returns (source, name, is_attack, frames of one second)."""
    encoders = {
        "syn": lambda s, t: encode_tcp(s, t, 40000, 80, SYN),
        "icmp": lambda s, t: encode_icmp(s, t, 128 if ":" in s else 8),
        "ntp": lambda s, t: encode_udp(s, t, 123, 40000, 440),
        "udp": lambda s, t: encode_udp(s, t, 40000 + RANDOM.randrange(20), 27015, 100),
        "ack_rst": lambda s, t: encode_tcp(s, t, 40000, 80, ACK),
        "gre": lambda s, t: encode_frame(s, t, GRE, bytes([0, 0, 0x12, 0x34]) + bytes(40)),
        "fragment": lambda s, t: encode_frame(s, t, UDP, bytes([0x55]) * 400, 100, RANDOM.randrange(20)),
    }
    rows = []
    for number, (vector, encode) in enumerate(encoders.items()):
        for host in range(4):
            source = f"45.{100 + number}.{host * 40}.7"
            rows.append((source, f"{vector} flood", True, [encode(source, f"198.18.{number + 1}.9") for _ in range(400)]))
    for number, vector in enumerate(["syn", "icmp"]):
        for host in range(4):
            source = f"2a0f:{number + 1}:{host + 1}::7"
            rows.append((source, f"{vector} flood", True, [encoders[vector](source, f"2001:db8:10{number + 1}::9") for _ in range(400)]))
    return rows


def send_traffic(link, names):
    floods = list_flood_classes()
    flood_frames = [frame for frames in zip(*(row[3] for row in floods), strict=True) for frame in frames]
    start = time.monotonic()
    for second in range(WARM_UP_SECONDS + ATTACK_SECONDS):
        RANDOM.shuffle(flood_frames)
        is_attack = second >= WARM_UP_SECONDS and not IS_CONTROL
        rows = list_scan_round() if second % 5 == 0 else []
        names.update({source: (name, is_expected) for source, name, is_expected, _ in rows + floods})
        frames = [frame for row in rows if is_attack or not row[2] for frame in row[3]]
        frames += [frame for _ in range(5) for frame in encode_connection("45.250.1.1", "198.19.1.1", 443, 3)]
        if is_attack:
            order = [False] * len(frames) + [True] * len(flood_frames)
            RANDOM.shuffle(order)
            iterators = iter(frames), iter(flood_frames)
            frames = [next(iterators[is_flood]) for is_flood in order]
        for index, frame in enumerate(frames):
            if index % 50 == 0:
                time.sleep(max(0, start + second + index / len(frames) - time.monotonic()))
            link.send(frame)


def check_exporters():
    enter_namespaces()
    link = open_link()
    selected = [name for name in sys.argv[1:] if name in EXPORTERS] or list(EXPORTERS)
    has_collectors = "--collector" in sys.argv
    options = ["--collectors-per-member", "2"] if has_collectors else []
    with start_cluster(max(6, len(selected)), 10, SETTINGS, options) as cluster:
        members = dict(zip(selected, cluster.gateways, strict=False))
        processes = {process["name"]: process for process in json.loads((cluster.directory / "cluster/cluster.json").read_text())["processes"]}
        threads = [threading.Thread(target=set_common_space, args=(gateway,)) for gateway in cluster.gateways]
        for action in (threading.Thread.start, threading.Thread.join):
            for thread in threads:
                action(thread)
        time.sleep(2)
        exporters = [start_exporter(cluster, EXPORTERS[name], int(processes[gateway.name + "-c1" * has_collectors]["flow_addr"].split(":")[1])) for name, gateway in members.items()]
        try:
            names, votes, losses = {}, collections.defaultdict(lambda: collections.defaultdict(list)), collections.defaultdict(list)
            sender = threading.Thread(target=send_traffic, args=(link, names), daemon=True)
            sender.start()
            while sender.is_alive():
                epoch = cluster.wait_for_next_epoch() - 1
                result = cluster.wait_for_result(epoch)
                print(epoch, result["status"], "truncated:", result.get("truncated"), "sources:", len(result.get("sources", [])), flush=True)
                for name, gateway in members.items():
                    for source in gateway.get_json("/v1/status")["intake"]["evidence"]["sources"]:
                        votes[name][source["prefix"]].append((source["vector"] or source["kind"], source["estimated_packets"]))
                    losses[name] += [loss["cause"] for loss in (gateway.get_json(f"/v1/submissions/{epoch}") or {}).get("losses", []) if loss["cause"] != "window_gap"]
        finally:
            for exporter in exporters:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(exporter.pid, signal.SIGKILL)
        difference_count = 0
        for name, gateway in members.items():
            collectors = gateway.get_json("/v1/status")["intake"]["collectors"]
            print(f"== {name}: losses {dict(collections.Counter(losses[name]))}")
            for collector in collectors:
                for exporter in collector["health"]["listeners"][0]["exporters"]:
                    print("  ", {key: value for key, value in exporter["counters"].items() if value}, exporter["sampling_interval"], exporter["last_error"])
                print("  ", [str(warning)[:150] for warning in collector["warnings"]])
            differences = collections.Counter()
            for source, (class_name, is_expected) in names.items():
                prefix = source.replace("::7", "::/48") if ":" in source else source.rsplit(".", 1)[0] + ".0/24"
                is_supported = ":" not in source or not name.split("-")[0].endswith("5")
                if bool(votes[name].get(prefix)) != (is_expected and is_supported and not IS_CONTROL):
                    differences["MISSED" if is_expected else "INNOCENT", class_name, source[:3]] += 1
            for difference in differences:
                print("  ", *difference)
            difference_count += len(differences)
            for prefix in ("45.100.0.0/24", "45.101.0.0/24", "45.102.0.0/24", "45.106.0.0/24"):
                print("   4,000 packets an epoch:", prefix, votes[name].get(prefix))
        print(SPACE)
        return f"{difference_count} classes differ from the rules" if difference_count else None


run_scenario(check_exporters)
