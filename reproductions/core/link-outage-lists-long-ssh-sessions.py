"""Three collectors are cut off for 2.5 s across a close, and a client with long SSH sessions is listed.

An active timeout cuts each session of 930 packets into three records. The second arrives at the collector
during the outage, and at the gateway after the close. `--control` leaves the links up.
"""

import struct
import time

from cluster import SMALL_LAYOUT, SetupError, format_host, run_scenario, sleep_until, start_cluster

CLIENT, SCANNER = 45 << 24 | 1 << 16 | 1 << 8 | 7, 45 << 24 | 200 << 16 | 2 << 8 | 7
SERVERS = [172 << 24 | 16 << 16 | 5 << 8 | index for index in range(1, 21)]
FIN, SYN, PSH_ACK, TCP = 0x01, 0x02, 0x18, 6
# The TCP flags and the packet count of each session's records.
RECORDS = [(SYN | PSH_ACK, 20), (PSH_ACK, 900), (FIN | PSH_ACK, 10)]


def send_sessions(collectors, flags, packet_count):
    """Sends one unsampled NetFlow v5 record of 4 s for each server."""
    datagram = struct.pack("!HHIIIIBBH", 5, len(SERVERS), 100_000, int(time.time()), 0, 0, 0, 0, 0x4001)
    for server in SERVERS:
        fields = (CLIENT, server, 0, 1, 2, packet_count, packet_count * 100, 96_000, 100_000, 50_000, 22, flags, TCP)
        datagram += struct.pack("!IIIHHIIIIHHxBBBHHBBxx", *fields, 0, 0, 0, 0, 0)
    for collector in collectors:
        collector.flow_socket.sendto(datagram, ("127.0.0.1", collector.port + 2))


def run_test(cluster, is_control):
    collectors, first_epoch = cluster.collectors[:3], start_cluster(cluster)
    for epoch, record in enumerate(RECORDS, first_epoch):
        has_outage = epoch == first_epoch + 1 and not is_control
        sleep_until(cluster.get_close(epoch) - 1)
        for collector in collectors if has_outage else []:
            collector.block_peers()
        sleep_until(cluster.get_close(epoch) - 0.5)
        send_sessions(collectors, *record)
        for collector in collectors:
            collector.send_records(cluster.create_probes(SCANNER, 6))
        sleep_until(cluster.get_close(epoch) + 1.5)
        for collector in collectors if has_outage else []:
            collector.unblock_peers()
    result = cluster.get_result(first_epoch + 2, cluster.gateways[-1])
    hosts = [host for source in result.get("sources", []) for host in source["hosts"]]
    print(result["status"], f"partial={result['partial_contributors']} {hosts=}")
    if format_host(SCANNER) not in hosts:
        raise SetupError("the scanner is not listed")
    is_listed = format_host(CLIENT) in hosts
    return is_listed, f"the client with {len(SERVERS)} sessions of 930 packets is {'listed' if is_listed else 'not listed'}"


run_scenario(run_test, member_count=6, collector_count=2, settings=SMALL_LAYOUT, isolated=True)
