"""Times one burst every 10 s over a link with a 20 ms round trip, for several socket options.

Usage, as root: unshare -n python3 idle_bursts.py MTU SLOW_START_AFTER_IDLE BURST_COUNT
The link is a TUN device in that new network namespace, which reflects each packet after 10 ms.
"""

import collections
import fcntl
import itertools
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import time

mtu, slow_start_after_idle, burst_count = map(int, sys.argv[1:])
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN_WITHOUT_HEADER))
subprocess.run(
    f"ip link set delay0 up mtu {mtu} txqueuelen 20000 && ip address add 192.0.2.1/24 dev delay0 &&"
    f" sysctl -q net.ipv4.tcp_slow_start_after_idle={slow_start_after_idle}",
    shell=True, check=True,
)
parent_id = os.getpid()
if os.fork() == 0:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while os.getppid() == parent_id:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else 1
        if select.select([device], [], [], timeout)[0]:
            packet = os.read(device, 65536)
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            packets.append((time.monotonic() + 0.01, swapped))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])
    sys.exit()


def measure_bursts(index: int, algorithm: str, has_large_window: bool, size: int) -> None:
    listener = socket.create_server(("192.0.2.1", 0))
    sender = socket.socket()
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sender.connect(("192.0.2.2", listener.getsockname()[1]))
    receiver = listener.accept()[0]
    if has_large_window:
        for low_water_mark in [4 << 20, 1]:
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water_mark)
    durations = []
    for burst_index in range(burst_count):
        time.sleep(start_time + index * 1.2 + burst_index * 10 - time.monotonic())
        burst_time = time.monotonic()
        threading.Thread(target=sender.sendall, args=[bytes(size)]).start()
        receiver.recv(size, socket.MSG_WAITALL)
        durations.append(round((time.monotonic() - burst_time) * 1000))
    print(f"{mtu=} {slow_start_after_idle=} {size=} {algorithm} {has_large_window=}: {durations} ms")


start_time = time.monotonic() + 1
for index, (size, *options) in enumerate(itertools.product([435_000, 4_000_000], ["bbr", "cubic"], [False, True])):
    threading.Thread(target=measure_bursts, args=[index, *options, size]).start()
