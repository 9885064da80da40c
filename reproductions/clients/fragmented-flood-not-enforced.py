"""A ping flood with large packets, and a UDP flood with both ports 0, are listed, but no rule matches their packets.

--control uses unfragmented pings, and real UDP fragments. It needs nft, and runs in its own network namespace.
"""

import ipaddress
import struct
import time

from packets import ICMP, UDP, count_passed_packets, encode_packet, send_ipfix
from testbed import (
    IS_CONTROL,
    SMALL_LAYOUT,
    SetupError,
    enter_namespaces,
    list_hosts,
    run_scenario,
    start_cluster,
)

PING_SOURCE, UDP_SOURCE = "45.7.7.7", "45.8.8.8"
# The flood rule then needs no period of learning.
SETTINGS = SMALL_LAYOUT + "[detection]\nflood_baseline_seconds = 0\n"
PACKET_COUNT = 20_000


def release_sources(cluster):
    for _ in range(10):
        epoch = cluster.wait_for_next_epoch()
        for gateway in cluster.gateways[:3]:
            victim = str(gateway.address_space[10])
            records = [(PING_SOURCE, victim, ICMP, 0, 0x0800, 0, 1_000_000, 1_500_000_000, 0),
                       (UDP_SOURCE, victim, UDP, 0, 0, 0, 1_000_000, 1_500_000_000, 185 if IS_CONTROL else 0)]
            if not IS_CONTROL:
                records.append((PING_SOURCE, victim, ICMP, 0, 0, 0, 2_000_000, 3_000_000_000, 185))
            send_ipfix(cluster, gateway, records)
        if {f"{PING_SOURCE}/32", f"{UDP_SOURCE}/32"} <= list_hosts(cluster.wait_for_result(epoch)):
            return
    raise SetupError("no epoch released the sources")


def check_enforcement():
    enter_namespaces()
    with start_cluster(settings=SETTINGS) as cluster:
        gateway, path = cluster.gateways[-1], cluster.directory / "blocklist.nft"
        gateway.restart_with_config(
            f'[blocklist]\nenforce = true\n[[blocklist.outputs]]\nformat = "nftables"\npath = "{path}"\ncommand = ["nft", "-f", "{path}"]')
        release_sources(cluster)
        time.sleep(1.5)
        entries, failures = gateway.get_entries(), []
        echo_request = struct.pack("!BB1478x", 8, 0)
        cases = [
            ("first ping packets", PING_SOURCE, encode_packet(PING_SOURCE, ICMP, echo_request, None if IS_CONTROL else 0)),
            ("later ping fragments", PING_SOURCE, encode_packet(PING_SOURCE, ICMP, bytes(1480), 185)),
            ("UDP packets", UDP_SOURCE, encode_packet(UDP_SOURCE, UDP, struct.pack("!HHH1474x", 0, 0, 1480), 185 if IS_CONTROL else None)),
        ]
        for name, source, packet in cases:
            entry = entries[str(ipaddress.ip_network(source))]
            passed_count = count_passed_packets(source, packet, PACKET_COUNT)
            print(f"{name}: {entry['action']} {entry['vectors']}; {passed_count} of {PACKET_COUNT} passed")
            if passed_count == PACKET_COUNT:
                failures.append(name)
        print(*[line for line in gateway.send_request("/v1/blocklist?format=flowspec")[1].splitlines() if " src " in line], sep="\n")
        if failures:
            return f"the firewall passed all of these: {failures}"


run_scenario(check_enforcement)
