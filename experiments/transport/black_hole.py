"""Measures how TCP settings cope with a path that silently drops large packets.

Run it as root in a network namespace of its own: unshare --net python3 black_hole.py
"""

import socket
import subprocess
import threading
import time
from pathlib import Path

BURST = bytes(800_000)
TIMEOUT_SECONDS = 15
# The link's MTU, and the largest packet that the path delivers.
PATHS = [(1500, 1400), (9000, 1500)]
# A name, the value of net.ipv4.tcp_mtu_probing, and the MSS limit.
REMEDIES = [("none", 0, 0), ("probing 1", 1, 0), ("probing 2", 2, 0), ("MSS 1460", 0, 1460)]


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def serve_bursts(connection: socket.socket) -> None:
    with connection, connection.makefile("rb") as reader:
        while reader.read(len(BURST)):
            connection.sendall(b"1")


def time_burst(connection: socket.socket) -> str:
    start_time = time.monotonic()
    try:
        connection.sendall(BURST)
        connection.recv(1)
    except TimeoutError:
        return "stalled"
    return f"{time.monotonic() - start_time:.3f} s"


def measure_remedy(max_packet_length: int, max_segment_size: int) -> list[str]:
    """Returns the times of a burst before the fault, and of two bursts after it."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as client:
        if max_segment_size:
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, max_segment_size)
        client.settimeout(TIMEOUT_SECONDS)
        client.connect(listener.getsockname())
        threading.Thread(target=serve_bursts, args=[listener.accept()[0]], daemon=True).start()
        times = [time_burst(client)]
        run_command("nft add table ip path")
        run_command("nft add chain ip path input { type filter hook input priority 0 ; }")
        run_command(f"nft add rule ip path input ip length > {max_packet_length} drop")
        times += [time_burst(client), time_burst(client)]
        run_command("nft delete table ip path")
        return times


for link_mtu, max_packet_length in PATHS:
    run_command(f"ip link set lo up mtu {link_mtu} gso_max_segs 1")
    for name, probing_mode, max_segment_size in REMEDIES:
        Path("/proc/sys/net/ipv4/tcp_mtu_probing").write_text(str(probing_mode))
        times = measure_remedy(max_packet_length, max_segment_size)
        print(f"MTU {link_mtu}, path {max_packet_length}, {name}: {', '.join(times)}")
