"""The only exporter of each of three members flushes every fifth epoch, and steady NTP servers are listed in each flush.

They send 35,000 packets a second together. The last flush also has a flood, which must be listed. `--control` exports in every epoch.
"""

import struct
import time

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
)

SERVERS, ATTACKERS = create_sources(1, 5), create_sources(11, 5)
CLIENT = 172 << 24 | 16 << 16 | 5 << 8 | 1
UDP, ENGINE_ID, EPOCH_SECONDS, FLUSH_COUNT, UPTIME_MILLIS = 17, 9, 2, 7, 100_000


def encode_datagram(sequence_number, sources, packet_count, age_seconds):
    """Returns one unsampled NetFlow v5 record of 1 s for each of `sources`."""
    end_millis = UPTIME_MILLIS - 1000 * age_seconds
    datagram = struct.pack("!HHIIIIHH", 5, len(sources), UPTIME_MILLIS, int(time.time()), 0, sequence_number, ENGINE_ID, 0x4001)
    for source in sources:
        fields = (source, CLIENT, 0, 1, 2, packet_count, packet_count * 468, end_millis - 1000, end_millis, 123, 30_000 + sequence_number, 0, UDP)
        datagram += struct.pack("!IIIHHIIIIHHxBBBHHBBxx", *fields, 0, 0, 0, 0, 0)
    return datagram


def run_test(cluster, is_control):
    period_epochs, sequence_number = 1 if is_control else 5, 1000
    first_epoch = start_cluster(cluster) + 3
    epochs = range(first_epoch, first_epoch + FLUSH_COUNT * period_epochs, period_epochs)
    for epoch in epochs:
        sleep_until(cluster.get_close(epoch - 1) + 0.5)
        for sources, packet_count in [(SERVERS, 7000)] + [(ATTACKERS, 60_000)] * (epoch == epochs[-1]):
            for age_seconds in range(period_epochs * EPOCH_SECONDS):
                datagram = encode_datagram(sequence_number, sources, packet_count, age_seconds)
                for gateway in cluster.gateways[:3]:
                    gateway.flow_socket.sendto(datagram, ("127.0.0.1", gateway.port + 2))
                sequence_number += len(sources)
    listings = [{host for source in cluster.get_result(epoch)["sources"] for host in source["hosts"]} for epoch in epochs]
    server_counts, attacker_counts = ([len(hosts & set(map(format_host, sources))) for hosts in listings] for sources in (SERVERS, ATTACKERS))
    has_bug = any(server_counts[1:]) or attacker_counts[-1] < len(ATTACKERS)
    return has_bug, f"listed in each flush: servers {server_counts}, attackers {attacker_counts}"


run_scenario(run_test, member_count=6, epoch_seconds=EPOCH_SECONDS, settings=SMALL_LAYOUT)
