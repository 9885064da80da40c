"""Builds packets, injects them into a veth pair of the script's own namespace, and runs real exporters on it."""

import ipaddress
import re
import socket
import struct
import subprocess

from testbed import SMALL_LAYOUT

ICMP, TCP, UDP, GRE, ICMPV6 = 1, 6, 17, 47, 58
FIN, SYN, RST, PSH, ACK = 1, 2, 4, 8, 16
SPACE = 'address_space = ["198.18.0.0/15", "2001:db8:100::/40"]\nunused_space = ["198.18.128.0/18", "2001:db8:180::/41"]\n'
SETTINGS = SMALL_LAYOUT + "[detection]\nflood_min_packets_per_second = 1000\nflood_noise_packets_per_second = 100\n"


def encode_frame(source, destination, protocol, payload, fragment_word=0, identification=1):
    source, destination = ipaddress.ip_address(source), ipaddress.ip_address(destination)
    ethernet = bytes([2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2])
    if source.version == 6:
        return ethernet + struct.pack("!HIHBB", 0x86DD, 6 << 28, len(payload), protocol, 64) + source.packed + destination.packed + payload
    header = struct.pack("!HBBHHHBBH", 0x0800, 0x45, 0, 20 + len(payload), identification, fragment_word, 64, protocol, 0)
    return ethernet + header + source.packed + destination.packed + payload


def encode_tcp(source, destination, source_port, destination_port, flags, length=0):
    return encode_frame(source, destination, TCP, struct.pack("!HHIIBBHHH", source_port, destination_port, 1, 1, 0x50, flags, 1000, 0, 0) + bytes(length))


def encode_udp(source, destination, source_port, destination_port, length=20):
    return encode_frame(source, destination, UDP, struct.pack("!HHHH", source_port, destination_port, 8 + length, 0) + bytes(length))


def encode_icmp(source, destination, icmp_type, code=0):
    return encode_frame(source, destination, ICMPV6 if ":" in source else ICMP, struct.pack("!BBHHH", icmp_type, code, 0, 1, 1) + bytes(32))


def open_link():
    """Returns a socket whose frames arrive on `tap1`. Neither end has an address, so nothing answers."""
    subprocess.run(["ip", "link", "add", "name", "tap0", "type", "veth", "peer", "name", "tap1"], check=True)
    for name in ("tap0", "tap1"):
        subprocess.run(["ip", "link", "set", name, "addrgenmode", "none"], check=False)
        subprocess.run(["ip", "link", "set", name, "up"], check=True)
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    link.bind(("tap0", 0))
    return link


def set_common_space(gateway, tables=""):
    """Restarts gateway with SPACE."""
    gateway.original_config = SPACE + re.sub(r"(?m)^(address|unused)_space = .*\n", "", gateway.original_config)
    gateway.restart_with_config(tables)


def start_exporter(cluster, description, port):
    """description is a command line with {port}, or `pmacctd` followed by configuration lines."""
    directory = cluster.directory / f"exporter-{port}-{len(cluster.children)}"
    directory.mkdir()
    command = description.format(port=port).split()
    if command[0] == "pmacctd":
        lines = description.format(port=port).removeprefix("pmacctd ").split("; ")
        (directory / "pmacctd.conf").write_text("\n".join(["pcap_interface: tap1", "plugin_buffer_size: 2048", "plugin_pipe_size: 10240000", *lines, ""]))
        command = ["pmacctd", "-f", "pmacctd.conf"]
    with (directory / "log").open("w") as log_file:
        child = subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file, start_new_session=True)
    cluster.children.append(child)
    return child
