"""Sends IPFIX records, and counts the packets that pass the firewall of the script's own network namespace."""

import ipaddress
import json
import socket
import struct
import subprocess
import time

ICMP, TCP, UDP, GRE, IPV6_FRAGMENT, ICMPV6 = 1, 6, 17, 47, 44, 58
# protocol, ports, TCP flags, packets, bytes, fragmentOffset, samplingInterval, flowDurationMilliseconds
COMMON_FIELDS = [(4, 1), (7, 2), (11, 2), (6, 1), (2, 8), (1, 8), (88, 2), (34, 4), (161, 1)]


def send_ipfix(cluster, gateway, records, sampling_interval=1):
    """Each record is (source, destination, protocol, source_port, destination_port, tcp_flags, packets, bytes, fragment_offset)."""
    for start in range(0, len(records), 20):
        sets = b""
        for template_id, address_fields, version in ((256, [(8, 4), (12, 4)], 4), (257, [(27, 16), (28, 16)], 6)):
            fields = address_fields + COMMON_FIELDS
            template = struct.pack("!HH", template_id, len(fields)) + b"".join(struct.pack("!HH", *field) for field in fields)
            sets += struct.pack("!HH", 2, 4 + len(template)) + template
            data = b"".join(
                ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed + struct.pack("!BHHBQQHIB", *values, sampling_interval, 0)
                for source, destination, *values in records[start:start + 20] if ipaddress.ip_address(source).version == version)
            if data:
                sets += struct.pack("!HH", template_id, 4 + len(data)) + data
        cluster.socket.sendto(struct.pack("!HHIII", 10, 16 + len(sets), int(time.time()), 0, 1) + sets, gateway.flow_address)


def encode_packet(source, protocol, payload, fragment_offset=None):
    """Returns a packet to the loopback address. Unless fragment_offset is None, it is a fragment that others follow."""
    address = ipaddress.ip_address(source)
    if address.version == 4:
        flags = 0 if fragment_offset is None else 0x2000 | fragment_offset
        return struct.pack("!BBHHHBBH4s4s", 0x45, 0, 20 + len(payload), 7, flags, 64, protocol, 0, address.packed, bytes([127, 0, 0, 1])) + payload
    if fragment_offset is not None:
        protocol, payload = IPV6_FRAGMENT, struct.pack("!BxHI", protocol, fragment_offset << 3 | 1, 7) + payload
    return struct.pack("!IHBB16s16s", 6 << 28, len(payload), protocol, 64, address.packed, ipaddress.ip_address("::1").packed) + payload


def count_passed_packets(source, packet, packet_count):
    """Sends packet over lo, and returns how many pass `table inet sodalis`. Those are then dropped, so nothing answers."""
    is_ipv4 = ipaddress.ip_address(source).version == 4
    script = f"""add table inet testbed
        delete table inet testbed
        add table inet testbed
        add counter inet testbed passed
        add chain inet testbed prerouting {{ type filter hook prerouting priority -440; }}
        add rule inet testbed prerouting {"ip" if is_ipv4 else "ip6"} saddr {source} counter name passed drop"""
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    with socket.socket(socket.AF_INET if is_ipv4 else socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw_socket:
        for _ in range(packet_count):
            raw_socket.sendto(packet, ("127.0.0.1" if is_ipv4 else "::1", 0))
    time.sleep(0.05)
    output = subprocess.run(["nft", "-j", "list", "counter", "inet", "testbed", "passed"], capture_output=True, check=True).stdout
    return json.loads(output)["nftables"][-1]["counter"]["packets"]
