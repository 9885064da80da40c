"""After a plain restart of a NetFlow v5 member, one forged IPFIX datagram withholds an epoch.

`--control` leaves the datagram out.
"""

import signal
import struct
import time

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    run_scenario,
    send_scanners,
    sleep_until,
    start_cluster,
    summarize_result,
)

UPTIME_SECONDS = 65


def run_test(cluster, is_control):
    start_cluster(cluster)
    gateway = cluster["m01"]
    for index in range(UPTIME_SECONDS):
        send_scanners(cluster, create_sources(index, 1))
        time.sleep(1)
    gateway.stop_process(signal.SIGTERM)
    gateway.start_process()
    epoch = cluster.get_epoch() + 3
    sleep_until(cluster.get_close(epoch) - 2)
    send_scanners(cluster, create_sources(100, 5))
    if not is_control:
        datagram = struct.pack("!HHIIIHH4x", 10, 24, int(time.time()), 0, 77, 999, 8)
        gateway.flow_socket.sendto(datagram, ("127.0.0.1", gateway.port + 2))
    result = cluster.get_result(epoch)
    losses = gateway.get_json(f"/v1/submissions/{epoch}")["losses"]
    return result["status"] != "published", f"{summarize_result(result)} losses={losses}"


run_scenario(run_test, member_count=5, epoch_seconds=4, settings=SMALL_LAYOUT)
