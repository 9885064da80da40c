"""A step of one gateway's wall clock expires its NetFlow v9 templates, which are seconds old.

The member loses all records until the next refresh, and is not partial.
Needs a C compiler. --control omits the step. OFFSET_SECONDS changes it.
"""

import os
import signal
import struct
import time

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    create_sources,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
)
from wall_clock import set_wall_offset

OFFSET_SECONDS = float(os.environ.get("OFFSET_SECONDS", "7200"))
FIELDS = [(8, 4), (12, 4), (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 2)]
EPOCH_SECONDS, WINDOW_SECONDS, TEMPLATE_ID = 4, 8, 256


def send_set(gateway, set_id, record_count, body):
    header = struct.pack("!HHIIII", 9, record_count, 100_000, int(time.time()), 0, 1)
    datagram = header + struct.pack("!HH", set_id, len(body) + 4) + body
    gateway.flow_socket.sendto(datagram, ("127.0.0.1", gateway.port + 2))


def count_missing_sources(cluster):
    epoch = cluster.get_epoch()
    [source] = create_sources(epoch, 1)
    for gateway in cluster.gateways[:3]:
        records = [
            struct.pack("!IIBBHHIIH", *probe, 6, 2, 40000, 23, 1, 40, 1)
            for probe in cluster.create_probes(source, 8)
        ]
        send_set(gateway, TEMPLATE_ID, len(records), b"".join(records))
    result = cluster.get_result(epoch, cluster.gateways[-1])
    is_listed = any(format_host(source) in item["hosts"] for item in result["sources"])
    is_full = "m01" in set(result["contributors"]) - set(result["partial_contributors"])
    losses = (cluster.gateways[0].get_json(f"/v1/submissions/{epoch}") or {}).get("losses")
    print(f"epoch {epoch}: {is_listed=} {is_full=} {losses=}")
    return int(is_full and not is_listed)


def run_test(cluster, is_control):
    set_wall_offset(cluster.gateways[0], 0)
    start_cluster(cluster)
    template = struct.pack("!HH", TEMPLATE_ID, len(FIELDS))
    template += b"".join(struct.pack("!HH", *field) for field in FIELDS)
    for gateway in cluster.gateways[:3]:
        send_set(gateway, 0, 1, template)
    # For 30 minutes after a start without saved templates, a missing one makes the member partial.
    time.sleep(2)
    cluster.gateways[0].stop_process(signal.SIGTERM)
    cluster.gateways[0].start_process()
    time.sleep(1)
    send_set(cluster.gateways[0], 0, 1, template)
    sleep_until(cluster.get_close(cluster.get_epoch()) + WINDOW_SECONDS + 1)
    if count_missing_sources(cluster):
        raise SetupError("the source is missing before the step")
    set_wall_offset(cluster.gateways[0], 0 if is_control else OFFSET_SECONDS)
    count = sum(count_missing_sources(cluster) for _ in range(3))
    return count > 0, f"{count} of 3 results lack the vote of a full contributor"


settings = f"[detection]\nscan_window_seconds = {WINDOW_SECONDS}\n{SMALL_LAYOUT}"
run_scenario(run_test, member_count=6, epoch_seconds=EPOCH_SECONDS, settings=settings)
