"""Steady tunnels are listed as a flood after an upgrade, if their exporter's deltas keep the flow's start time.

0.2.0 has learned too low a rate for them, and the new release corrects the rate but keeps those baselines.
SODALIS_OLD_BINARY is the old release. With --control, the new release is restarted instead.
"""

import ipaddress
import os
import struct
import threading
import time

import consortium_harness
from consortium_harness import IS_CONTROL, list_hosts, run_scenario

NEW_BINARY = consortium_harness.BINARY
OLD_BINARY = NEW_BINARY if IS_CONTROL else os.environ["SODALIS_OLD_BINARY"]
# The warm-up of 0.2.0 lasts up to 120 s.
LEARNING_SECONDS, ACTIVE_TIMEOUT_SECONDS, PACKETS_PER_SECOND = 130, 10, 40_000
TUNNELS = [f"45.{10 + index}.1.1" for index in range(4)]
FIELDS = [(8, 4), (12, 4), (7, 2), (11, 2), (4, 1), (6, 1), (2, 4), (1, 8), (152, 8), (153, 8), (34, 4)]


def encode_message(sequence_number, destination, start_millis):
    """Encodes the template, and one delta record of GRE for each tunnel."""
    packet_count = PACKETS_PER_SECOND * ACTIVE_TIMEOUT_SECONDS // 1000
    template = struct.pack("!HH", 256, len(FIELDS)) + b"".join(struct.pack("!HH", *field) for field in FIELDS)
    records = b"".join(struct.pack("!IIHHBBIQQQI", int(ipaddress.ip_address(source)), destination, 0, 0, 47, 0, packet_count,
                                   1000 * packet_count, start_millis, int(time.time() * 1000), 1000) for source in TUNNELS)
    body = b"".join(struct.pack("!HH", set_id, 4 + len(payload)) + payload for set_id, payload in ((2, template), (256, records)))
    return struct.pack("!HHIII", 10, 16 + len(body), int(time.time()), sequence_number, 1) + body


def run_upgrade(consortium):
    def send_traffic():
        start_millis, sequence_number = int(time.time() - 3600) * 1000, 0
        while True:
            for gateway in list(consortium.gateways.values())[:3]:
                message = encode_message(sequence_number, int(gateway.network[0]) + (128 << 8) + 5, start_millis)
                consortium.socket.sendto(message, ("127.0.0.1", gateway.flow_port))
            sequence_number += len(TUNNELS)
            # A warm-up counts only the epochs that have records.
            for _ in range(ACTIVE_TIMEOUT_SECONDS):
                for member in list(consortium.gateways)[:3]:
                    consortium.send_probes(member, "10.0.0.1", 1)
                time.sleep(1)

    def count_listed_tunnels(duration_seconds):
        first_epoch = consortium.get_current_epoch() + 1
        epochs = range(first_epoch, first_epoch + duration_seconds // consortium.epoch_seconds)
        consortium.sleep_until_epoch(epochs.stop)
        return [len(list_hosts(consortium.find_result(epoch)) & set(TUNNELS)) for epoch in epochs]

    def get_actions():
        return {entry["prefix"]: entry["action"] for entry in consortium.gateways["m1"].get_json("/v1/blocklist")["entries"]}

    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium()
    threading.Thread(target=send_traffic, daemon=True).start()
    consortium.wait_for_publication()
    time.sleep(LEARNING_SECONDS)
    if actions := get_actions():
        raise RuntimeError(f"the tunnels are listed before the upgrade: {actions}")
    consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, 0.5)
    for process in consortium.processes:
        process.child.terminate()
    for process in consortium.processes:
        process.child.wait()
    consortium_harness.BINARY = NEW_BINARY
    for process in consortium.processes:
        process.start_process()
    consortium.wait_for_publication()
    counts = count_listed_tunnels(40)
    return any(counts), f"listed tunnels in each epoch after the start: {counts}; blocklist: {get_actions()}"


run_scenario(run_upgrade)
