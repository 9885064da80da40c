"""Three members lose one unrelated datagram in each epoch, and brute force is not listed.

Each connection is one record from SYN to FIN, and a second one for the ACK after it. `--control` loses no datagram.
"""

import struct
import time

from cluster import SMALL_LAYOUT, format_host, run_scenario, sleep_until, start_cluster

ATTACKER = 45 << 24 | 1 << 16 | 1 << 8 | 7
SERVERS = [172 << 24 | 16 << 16 | 5 << 8 | index for index in range(1, 21)]
FIN_SYN_PSH_ACK, ACK, TCP, ENGINE_ID, EPOCH_COUNT = 0x1B, 0x10, 6, 9, 3


def encode_datagram(sequence_number, source_port, flags, packet_count):
    """Returns one unsampled NetFlow v5 record for each server."""
    datagram = struct.pack("!HHIIIIHH", 5, len(SERVERS), 100_000, int(time.time()), 0, sequence_number, ENGINE_ID, 0x4001)
    for server in SERVERS:
        fields = (ATTACKER, server, 0, 1, 2, packet_count, packet_count * 100, 99_000, 100_000, source_port, 22, flags, TCP)
        datagram += struct.pack("!IIIHHIIIIHHxBBBHHBBxx", *fields, 0, 0, 0, 0, 0)
    return datagram


def run_test(cluster, is_control):
    first_epoch, sequence_number = start_cluster(cluster) + 1, 1000
    epochs = range(first_epoch, first_epoch + EPOCH_COUNT)
    for index, epoch in enumerate(epochs):
        sleep_until(cluster.get_close(epoch - 1) + 0.5)
        for flags, packet_count in [(FIN_SYN_PSH_ACK, 20), (ACK, 1)]:
            datagram = encode_datagram(sequence_number, 50_000 + index, flags, packet_count)
            for gateway in cluster.gateways[:3]:
                gateway.flow_socket.sendto(datagram, ("127.0.0.1", gateway.port + 2))
            sequence_number += len(SERVERS)
            time.sleep(0.01)
        # Two datagrams of DNS replies follow, and the one before them may be lost.
        sequence_number += not is_control
        for _ in range(2):
            fields = (46 << 24, SERVERS[0], 0, 1, 2, 1, 100, 100_000, 100_000, 53, 40_000, 0, 17, 0, 0, 0, 0, 0)
            datagram = struct.pack("!HHIIIIHH", 5, 1, 100_000, int(time.time()), 0, sequence_number, ENGINE_ID, 0x4001)
            for gateway in cluster.gateways[:3]:
                gateway.flow_socket.sendto(datagram + struct.pack("!IIIHHIIIIHHxBBBHHBBxx", *fields), ("127.0.0.1", gateway.port + 2))
            sequence_number += 1
    listed_count = 0
    for epoch in epochs:
        result = cluster.get_result(epoch)
        print(result["status"], f"truncated={result['truncated']}", cluster["m01"].get_json(f"/v1/submissions/{epoch}")["losses"])
        listed_count += any(format_host(ATTACKER) in source["hosts"] for source in result["sources"])
    return listed_count < EPOCH_COUNT, f"the attacker is listed in {listed_count} of {EPOCH_COUNT} epochs"


run_scenario(run_test, member_count=6, epoch_seconds=2, settings=SMALL_LAYOUT)
