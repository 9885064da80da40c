"""A client with closed SSH sessions of 915 packets is blocked if the exporter's flow key has the ToS byte, as that of NetFlow v5 has.

OpenSSH changes its DSCP after the authentication, so a session is two flows. The exporter sends the second at its FIN, and the first, with SYN and 15
packets, at the inactive timeout. That one then stays open, and counts as idle. --control exports the same records in the order of their packets.
"""

import socket
import struct
import time

from testbed import IS_CONTROL, run_scenario, start_cluster

CLIENT, SCANNER = "45.1.1.7", "45.2.2.7"
FIN, SYN, PSH, ACK = 1, 2, 8, 16
SERVER_COUNT, ROUND_COUNT, ROUND_SECONDS, INACTIVE_TIMEOUT_SECONDS = 6, 13, 10, 5
# The ToS byte, the flags, the packets, the mean packet size, and the duration in milliseconds.
LOGIN_FLOW, TRANSFER_FLOW = (0, SYN | PSH | ACK, 15, 200, 500), (0x20, FIN | PSH | ACK, 900, 1400, 2000)
UPTIME_MILLIS = 1_000_000


def send_flows(cluster, flow, round_index, age_millis):
    tos, flags, packet_count, packet_size, duration_millis = flow
    end_millis = UPTIME_MILLIS - age_millis
    for gateway in cluster.gateways[:5]:
        header = struct.pack("!HHIIIIBBH", 5, SERVER_COUNT, UPTIME_MILLIS, int(time.time()), 0, 0, 0, 0, 0x4001)
        records = b"".join(
            socket.inet_aton(CLIENT) + gateway.address_space[10 + index].packed + struct.pack(
                "!IHHIIIIHHxBBBHHBBxx", 0, 1, 2, packet_count, packet_count * packet_size, end_millis - duration_millis, end_millis,
                41000 + round_index * SERVER_COUNT + index, 22, flags, 6, tos, 0, 0, 0, 0)
            for index in range(SERVER_COUNT))
        cluster.socket.sendto(header + records, gateway.flow_address)


def check_blocklist():
    with start_cluster() as cluster:
        cluster.release_scanners([SCANNER])
        exports = [(TRANSFER_FLOW, 0), (LOGIN_FLOW, INACTIVE_TIMEOUT_SECONDS * 1000)]
        for round_index in range(ROUND_COUNT):
            for flow, age_millis in reversed(exports) if IS_CONTROL else exports:
                send_flows(cluster, flow, round_index, age_millis)
                time.sleep(3)
            time.sleep(ROUND_SECONDS - 6)
        entries = cluster.gateways[-1].get_entries()
        print({prefix: (entry["action"], entry["services"]) for prefix, entry in entries.items()})
        if f"{CLIENT}/32" in entries:
            return f"{CLIENT} is listed, although each of its sessions ended with FIN after 915 packets"


run_scenario(check_blocklist)
