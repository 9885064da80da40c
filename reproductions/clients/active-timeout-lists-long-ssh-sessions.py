"""With the manual's softflowd command, a host with 20 SSH sessions of about 950 client packets each is blocked as brute force.

The active timeout cuts off each session's first record, which has SYN, no FIN and 11 to 60 packets. --control sends the same
packets to exporters with an active timeout of 60 s, so that each session is one record.
"""

import time

from real_exporters import (
    ACK,
    FIN,
    PSH,
    SYN,
    encode_tcp,
    open_link,
    set_common_space,
    start_exporter,
)
from testbed import IS_CONTROL, SetupError, enter_namespaces, run_scenario, start_cluster

CLIENT, SCANNER = "45.1.1.7", "45.2.2.7"
SERVERS = [f"198.19.1.{index}" for index in range(1, 21)]
# The client's data packets in each second: a login, a command that starts slowly, and its output.
PACKET_COUNTS = [16] + [2] * 11 + [45] * 20


def send_step(link, client_flags, server_flags, length=0):
    for server in SERVERS:
        link.send(encode_tcp(CLIENT, server, 50000, 22, client_flags, length))
        if server_flags:
            link.send(encode_tcp(server, CLIENT, 22, 50000, server_flags, length * 10))


def check_blocklist():
    enter_namespaces()
    link = open_link()
    with start_cluster(member_count=6, epoch_seconds=10) as cluster:
        for gateway in cluster.gateways[:3]:
            set_common_space(gateway)
            command = f"softflowd -d -c none -p pid -i tap1 -v 10 -n 127.0.0.1:{{port}} -t maxlife={60 if IS_CONTROL else 5} -t expint=1"
            start_exporter(cluster, command, gateway.flow_address[1])
        time.sleep(22)
        for index in range(10):
            link.send(encode_tcp(SCANNER, f"198.18.130.{index}", 40000, 23, SYN))
        send_step(link, SYN, SYN | ACK)
        for packet_count in PACKET_COUNTS:
            for _ in range(packet_count):
                send_step(link, PSH | ACK, PSH | ACK, 60)
                time.sleep(1 / packet_count)
        send_step(link, FIN | ACK, FIN | ACK)
        send_step(link, ACK, 0)
        time.sleep(50 if IS_CONTROL else 15)
        entries = cluster.gateways[-1].get_entries()
        print({prefix: (entry["action"], entry["services"]) for prefix, entry in entries.items()})
        if f"{SCANNER}/32" not in entries:
            raise SetupError("the scanner is not listed, so the exports were not read")
        if f"{CLIENT}/32" in entries:
            return f"{CLIENT} is listed for {len(SERVERS)} sessions of {sum(PACKET_COUNTS) + 3} client packets each"


run_scenario(check_blocklist)
