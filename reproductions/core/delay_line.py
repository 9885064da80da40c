"""Delays one direction of a process's packets, through a TUN device in the router's namespace."""

import collections
import contextlib
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1001


@contextlib.contextmanager
def delay_packets(process, direction, seconds):
    """Delays the packets of `process` in `direction`, which is "from" or "to"."""
    cluster, device = process.cluster, f"t{direction}{process.port}"
    table = process.port + (direction == "to")
    prefix = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{cluster.router_namespace}"]
    command = [*prefix, sys.executable, __file__, device, str(seconds)]
    child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    child.stdout.readline()
    selector = f"{direction} {process.host}"
    rules = [f"pref 10 iif {device} lookup main", f"pref {table} {selector} lookup {table}"]
    setup = f"link set {device} txqueuelen 20000 up\nroute add default dev {device} table {table}\n"
    cluster.run_on_bridge("ip", "-b", "-", input=setup + "".join(f"rule add {r}\n" for r in rules))
    try:
        yield
    finally:
        cluster.run_on_bridge("ip", "-b", "-", input=f"rule del {rules[1]}\n")
        time.sleep(seconds + 0.05)
        child.communicate()
        cluster.run_on_bridge("ip", "-b", "-", input=f"rule del {rules[0]}\n")


def forward_packets(device, seconds):
    """Runs in the router's namespace, until the standard input is closed."""
    descriptor, queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), collections.deque()
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", device.encode(), TUN_FLAGS))
    for name in ("all", device):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    print(flush=True)
    while True:
        timeout = max(0.001, queue[0][0] - time.monotonic()) if queue else 1
        if 0 in select.select([descriptor, 0], [], [], timeout)[0]:
            return
        with contextlib.suppress(BlockingIOError):
            for _ in range(1000):
                queue.append((time.monotonic() + seconds, os.read(descriptor, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


if __name__ == "__main__":
    forward_packets(sys.argv[1], float(sys.argv[2]))
