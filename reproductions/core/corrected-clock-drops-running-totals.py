"""A gateway restarts with a wall clock that is ahead, and the clock is corrected 5 s later.

It then drops the first record of each flow with running totals, with no mark on the member.
Needs a C compiler. --control restarts it with the right clock. OFFSET_SECONDS changes the offset.
--collector restarts a separate collector instead. The scan window is short, so that the window gap
of the restart ends soon.
"""

import os
import signal
import struct
import sys
import time

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    create_sources,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
    start_thread,
)
from wall_clock import set_wall_offset

OFFSET_SECONDS = float(os.environ.get("OFFSET_SECONDS", "3600"))
USES_COLLECTOR = "--collector" in sys.argv
EPOCH_SECONDS, WINDOW_SECONDS = 4, 12
# Elements 86 and 85 are packetTotalCount and octetTotalCount, and 136 is flowEndReason.
FIELDS = [(8, 4), (12, 4), (4, 1), (6, 1), (7, 2), (11, 2), (86, 4), (85, 4), (152, 8), (153, 8)]
FIELDS += [(34, 4), (136, 1)]
IDLE_TIMEOUT, TEMPLATE_ID = 1, 256


def encode_set(set_id, body):
    return struct.pack("!HH", set_id, len(body) + 4) + body


def encode_message(flows):
    """Encodes (source, destination, port, packets, milliseconds) as SYN flows that have ended."""
    end_millis = int(time.time() * 1000)
    template = struct.pack("!HH", TEMPLATE_ID, len(FIELDS))
    template += b"".join(struct.pack("!HH", *field) for field in FIELDS)
    records = b"".join(
        struct.pack("!IIBBHHII", source, destination, 6, 2, 40000, port, packets, 40 * packets)
        + struct.pack("!QQIB", end_millis - millis, end_millis, 1, IDLE_TIMEOUT)
        for source, destination, port, packets, millis in flows
    )
    body = encode_set(2, template) + encode_set(TEMPLATE_ID, records)
    return struct.pack("!HHIII", 10, len(body) + 16, end_millis // 1000, 0, 1) + body


def send_attacks(cluster, inputs):
    """Each epoch has a new scanner that retransmits for 7 s, and a new flood that lasts 6 s."""
    while cluster.is_running:
        epoch = cluster.get_epoch() + 1
        sleep_until(cluster.get_close(epoch) - EPOCH_SECONDS / 2)
        scanner, flooder = create_sources(2 * epoch, 2)
        flows = [(*probe, 23, 4, 7000) for probe in cluster.create_probes(scanner, 8)]
        flows.append((flooder, 172 << 24 | 16 << 16 | epoch % 4096 << 8 | 5, 80, 6_000_000, 6000))
        for process in inputs:
            process.flow_socket.sendto(encode_message(flows), ("127.0.0.1", process.port + 2))


def count_missing_sources(cluster, epoch):
    result = cluster.get_result(epoch, cluster.gateways[-1])
    marks = result["partial_contributors"] + result["window_gap_contributors"]
    if len(result["contributors"]) < len(cluster.gateways) or "m01" in marks or result["truncated"]:
        raise SetupError(f"epoch {epoch} has a mark or lacks a member: {result}")
    hosts = {host for source in result["sources"] for host in source["hosts"]}
    scanner, flooder = (format_host(source) in hosts for source in create_sources(2 * epoch, 2))
    losses = cluster.gateways[0].get_json(f"/v1/submissions/{epoch}")["losses"]
    print(f"epoch {epoch}: scanner listed={scanner} flooder listed={flooder} {marks=} {losses=}")
    return 2 - scanner - flooder


def run_test(cluster, is_control):
    inputs = (cluster.collectors if USES_COLLECTOR else cluster.gateways)[:3]
    start_thread(send_attacks, cluster, inputs)
    start_cluster(cluster)
    if count_missing_sources(cluster, cluster.get_epoch() + WINDOW_SECONDS // EPOCH_SECONDS):
        raise SetupError("a source is missing before the restart")
    inputs[0].stop_process(signal.SIGTERM)
    set_wall_offset(inputs[0], 0 if is_control else OFFSET_SECONDS)
    inputs[0].start_process()
    time.sleep(5)
    set_wall_offset(inputs[0], 0)
    first_epoch = cluster.get_epoch() + WINDOW_SECONDS // EPOCH_SECONDS + 1
    count = sum(count_missing_sources(cluster, first_epoch + index) for index in range(4))
    print("healthz:", cluster.gateways[0].get_text("/healthz"))
    return count > 0, f"{count} of 8 sources are missing from results without a mark"


run_scenario(
    run_test,
    member_count=6,
    epoch_seconds=EPOCH_SECONDS,
    collector_count=1 + USES_COLLECTOR,
    settings=f"[detection]\nscan_window_seconds = {WINDOW_SECONDS}\n{SMALL_LAYOUT}",
)
