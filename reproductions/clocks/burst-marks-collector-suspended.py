"""Bursts that overflow a small socket buffer make a member partial as `collector_suspended`, without any pause.

`--control` keeps the default buffer.
"""

import random
import socket
import time

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    encode_netflow_v5,
    run_scenario,
    sleep_until,
    start_cluster,
)

UDP_SEGMENT = 103
EPOCH_COUNT = 10


def run_test(cluster, is_control):
    gateway = cluster["m01"]
    if not is_control:
        path = gateway.directory / "config.toml"
        path.write_text(path.read_text().replace("[collector]\n", "[collector]\nreceive_buffer_mib = 1\n"))
    datagram = encode_netflow_v5(cluster.create_probes(create_sources(0, 1)[0], 30))
    gateway.flow_socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(datagram))
    first_epoch = start_cluster(cluster) + 1
    while time.time() < cluster.get_close(first_epoch + EPOCH_COUNT - 1):
        for _ in range(50):
            gateway.flow_socket.sendto(datagram * 40, ("127.0.0.1", gateway.port + 2))
        sleep_until(time.time() + random.uniform(0.1, 0.2))
    marked_count = 0
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
        result = cluster.get_result(epoch)
        losses = (gateway.get_json(f"/v1/submissions/{epoch}") or {}).get("losses", [])
        print(epoch - first_epoch, result["status"], result["partial_contributors"], [loss["cause"] for loss in losses], flush=True)
        marked_count += "m01" in result["partial_contributors"]
    return marked_count > 0, f"m01 is partial in {marked_count} of {EPOCH_COUNT} epochs"


run_scenario(run_test, member_count=6, epoch_seconds=4, settings=SMALL_LAYOUT)
