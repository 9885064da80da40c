"""A network observer tells a gateway's busy epochs from its idle ones, by the times of its uploads and polls.

The gateway has one CPU of its own. In its idle epochs, the same records go to a socket that discards them,
so the load of all other processes is equal. `--control` discards them in every epoch. It needs root.
"""

import contextlib
import math
import os
import random
import socket
import statistics
import struct
import time
from collections import defaultdict

from cluster import (
    CLONE_NEWNET,
    LIBC,
    SMALL_LAYOUT,
    SetupError,
    create_sources,
    encode_netflow_v5,
    run_scenario,
    sleep_until,
)

EPOCH_COUNT = 44
RECORDS_PER_SECOND = 3_000_000
DATAGRAMS_PER_BURST = 40
# Relative to the close.
LOAD_SECONDS = (-0.15, 0.32)
# The interval in which each kind of packet leaves, and its minimum size.
PACKET_KINDS = {"upload": (0.14, 0.30, 4000), "poll": (-0.11, -0.08, 100)}
MIN_Z_SCORE = 3.0
UDP_SEGMENT, SO_RCVBUFFORCE, SO_TIMESTAMPNS, ETH_P_ALL = 103, 33, 35, 3


def open_capture(gateway):
    LIBC.setns(gateway.namespace, CLONE_NEWNET)
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    capture.bind(("eth0", ETH_P_ALL))
    capture.setblocking(False)
    return capture


def read_outgoing_packets(capture, close):
    """Returns the seconds after `close` and the size of each."""
    packets = []
    with contextlib.suppress(BlockingIOError):
        while True:
            packet, [(_, _, timestamp)], _, address = capture.recvmsg(1 << 17, 64)
            seconds, nanos = struct.unpack("qq", timestamp)
            if address[2] == socket.PACKET_OUTGOING:
                packets.append((seconds - close + nanos / 1e9, len(packet)))
    return packets


def send_load(flow_socket, address, datagrams, close, sequence):
    """Returns the sequence number of the next record."""
    send_time = close + LOAD_SECONDS[0]
    while max(send_time, time.time()) < close + LOAD_SECONDS[1]:
        sleep_until(send_time)
        for datagram in datagrams:
            struct.pack_into("!III", datagram, 8, close, 0, sequence)
            sequence += 30
        flow_socket.sendto(b"".join(datagrams), address)
        send_time += 30 * len(datagrams) / RECORDS_PER_SECOND
    return sequence


def compute_z_score(first, second):
    """Returns that of the Mann-Whitney test."""
    pair_count = len(first) * len(second)
    greater_count = sum(a > b for a in first for b in second)
    return (greater_count - pair_count / 2) / math.sqrt(pair_count * (len(first) + len(second) + 1) / 12)


def run_test(cluster, is_control):
    gateway = cluster["m01"]
    gateway_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    for process in cluster.processes.values():
        os.sched_setaffinity(0, [gateway_cpu] if process is gateway else other_cpus)
        process.start_process()
    os.sched_setaffinity(0, other_cpus)
    datagrams = [bytearray(encode_netflow_v5(cluster.create_probes(source, 30))) for source in create_sources(0, DATAGRAMS_PER_BURST)]
    gateway.flow_socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(datagrams[0]))
    capture, sink = open_capture(gateway), gateway.create_socket(socket.SOCK_DGRAM)
    sink.bind(("127.0.0.1", 0))

    schedule = random.sample([False, True] * (EPOCH_COUNT // 2), EPOCH_COUNT)
    mean_millis, sequence = defaultdict(list), 0
    for epoch, is_busy in enumerate(schedule, cluster.get_epoch() + 7):
        close = cluster.get_close(epoch)
        if is_busy and not is_control:
            sequence = send_load(gateway.flow_socket, ("127.0.0.1", gateway.port + 2), datagrams, close, sequence)
        else:
            send_load(gateway.flow_socket, sink.getsockname(), datagrams, close, sequence)
        packets = read_outgoing_packets(capture, close)
        for kind, (start, end, min_size) in PACKET_KINDS.items():
            if selected := [(1000 * offset, size) for offset, size in packets if start < offset < end and size >= min_size]:
                mean_millis[kind, is_busy].append(statistics.fmean(*zip(*selected)))
    is_bug, verdicts = False, []
    for kind in PACKET_KINDS:
        busy, idle = mean_millis[kind, True], mean_millis[kind, False]
        for name, values in (("busy", busy), ("idle", idle)):
            print(kind, name, *(f"{value:.2f}" for value in values))
        if min(len(busy), len(idle)) < EPOCH_COUNT // 3:
            raise SetupError(f"the {kind} is in only {len(busy)} busy and {len(idle)} idle epochs")
        z_score = compute_z_score(busy, idle)
        is_bug |= abs(z_score) >= MIN_Z_SCORE
        verdicts.append(f"the median {kind} by {statistics.median(busy) - statistics.median(idle):+.2f} ms (z_score={z_score:.1f})")
    return is_bug, "load shifts " + ", and ".join(verdicts)


run_scenario(run_test, member_count=5, epoch_seconds=1, settings=SMALL_LAYOUT.replace("shard_count = 4", "shard_count = 16"), isolated=True)
