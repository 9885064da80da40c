"""Steady senders of each vector run through an upgrade. One flood runs through it too, and another starts afterwards.

The later flood has the steady senders' destination, and one attacker shares the /24 of a steady sender.
SODALIS_OLD_BINARY is the old release. With --control, the new release is restarted instead.
"""

import collections
import ipaddress
import os
import struct
import threading
import time

import consortium_harness
from consortium_harness import IS_CONTROL, list_hosts, log, run_scenario

NEW_BINARY = consortium_harness.BINARY
OLD_BINARY = NEW_BINARY if IS_CONTROL else os.environ["SODALIS_OLD_BINARY"]
# The warm-up of 0.2.0 lasts 120 s.
LEARNING_SECONDS, FLOOD_DELAY_SECONDS = 130, int(os.environ.get("FLOOD_DELAY_SECONDS", "26"))
# The protocol, TCP flags, source port, destination port and packet size of each.
VECTORS = {
    "udp": (17, 0, 40000, 8000, 1000), "ack_rst": (6, 0x10, 40000, 443, 60), "syn_ack": (6, 0x12, 443, 40000, 60),
    "gre": (47, 0, 0, 0, 1000), "dns": (17, 0, 53, 40000, 1200), "ntp": (17, 0, 123, 40000, 468),
    "icmp": (1, 0, 0, 0, 100), "fragment": (17, 0, 0, 0, 1400),
}
SENDER_COUNT, STEADY_RATE, FLOOD_RATE = 8, 20000, 60000


def encode_flows(sources, destination, vector, packet_count):
    """Encodes one NetFlow v5 record of 1 s for each of `sources`."""
    protocol, flags, source_port, destination_port, packet_bytes = VECTORS[vector]
    uptime = int(time.monotonic() * 1000) % 2**31 + 2000
    header = struct.pack("!HHIIIIBBH", 5, len(sources), uptime, int(time.time()), int(time.time() % 1 * 1e9), 0, 0, 1, 0x4001)
    return header + b"".join(
        struct.pack("!IIIHHIIIIHHxBBBHHBBxx", int(ipaddress.ip_address(source)), destination, 0, 1, 2, packet_count, packet_count * packet_bytes,
                    uptime - 1000, uptime, source_port, destination_port, flags, protocol, 0, 0, 0, 0, 0)
        for source in sources
    )


def list_senders(vector, role):
    index = list(VECTORS).index(vector)
    second_octet = {"steady": 10, "running": 40, "later": 70}[role] + index
    hosts = [f"45.{second_octet}.{number * 16}.1" for number in range(SENDER_COUNT)]
    return [*hosts, f"45.{10 + index}.0.200"] if role == "later" else hosts


def run_upgrade(consortium):
    active_roles = ["steady"]

    def send_traffic():
        while True:
            time.sleep(1 - (time.time() - 0.45) % 1)
            for gateway in list(consortium.gateways.values())[:3]:
                for index, vector in enumerate(VECTORS):
                    for role in active_roles:
                        destination = int(gateway.network[0]) + ((160 if role == "running" else 128) + index << 8) + 5
                        datagram = encode_flows(list_senders(vector, role), destination, vector, STEADY_RATE if role == "steady" else FLOOD_RATE)
                        consortium.socket.sendto(datagram, ("127.0.0.1", gateway.flow_port))

    def count_listings(step, duration_seconds):
        """Returns how many epochs list a sender of each role and vector."""
        first_epoch = consortium.get_current_epoch() + 1
        epochs = range(first_epoch, first_epoch + duration_seconds // consortium.epoch_seconds)
        consortium.sleep_until_epoch(epochs.stop)
        listings = [list_hosts(consortium.find_result(epoch)) for epoch in epochs]
        counts = collections.defaultdict(dict)
        for role in active_roles:
            for vector in VECTORS:
                counts[role][vector] = sum(bool(hosts & set(list_senders(vector, role))) for hosts in listings)
        steady_hosts = {host for vector in VECTORS for host in list_senders(vector, "steady")}
        log(f"{step}, {len(epochs)} epochs:", dict(counts), "steady:", sorted(set().union(*listings) & steady_hosts)[:20])
        return counts

    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium()
    threading.Thread(target=send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    time.sleep(LEARNING_SECONDS)
    active_roles.append("running")
    before = count_listings("before", 6)
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, 0.5)
    for process in consortium.processes:
        process.child.terminate()
    for process in consortium.processes:
        process.child.wait()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.start_process()
    consortium.wait_for_publication()
    after = count_listings("after", FLOOD_DELAY_SECONDS)
    active_roles.append("later")
    last = count_listings("later flood", 20)
    log("blocked steady senders:", [(it["prefix"], it["action"]) for it in consortium.gateways["m1"].get_json("/v1/blocklist")["entries"]
                                    if any(it["prefix"][:-3] in list_senders(vector, "steady") for vector in VECTORS)][:20])
    innocent = [vector for vector in VECTORS if (after["steady"][vector] or last["steady"][vector]) and not before["steady"][vector]]
    missed = [vector for vector in VECTORS if before["running"][vector] and not last["running"][vector]]
    return bool(innocent or missed), f"steady senders are listed: {innocent}; running floods are no longer listed: {missed}"


run_scenario(run_upgrade)
