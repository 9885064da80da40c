"""A flood fills a collector's link, which carries the configured rate, and its member loses other votes.

The arguments are the link's Mbit/s, its delay in ms each way, and the flood's records per second.
`--control` leaves the flood out.
"""

import random
import sys

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    encode_netflow_v5,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
    start_thread,
)
from delay_line import delay_packets

ARGUMENTS = [int(it) for it in sys.argv[1:] if it.isdigit()] or [60, 100, 200_000]
LINK_MBIT, DELAY_MILLIS, RECORDS_PER_SECOND = ARGUMENTS
EPOCH_COUNT, SCANNER_COUNT = 16, 10


def send_flood(collector, datagrams, start, end):
    for tick in range(int((end - start) * 50)):
        sleep_until(start + tick / 50)
        for datagram in random.sample(datagrams, RECORDS_PER_SECOND // 1500):
            collector.flow_socket.sendto(datagram, ("127.0.0.1", collector.port + 2))


def run_test(cluster, is_control):
    collector, gateway = cluster["m01-c1"], cluster["m01"]
    for process in cluster.collectors[1:]:
        with open(process.directory / "config.toml", "r+") as file:
            text = file.read()
            file.seek(0)
            file.write("link_mbit_per_second = 1\n" + text)
    collector.limit_rate(LINK_MBIT)
    datagrams = [encode_netflow_v5([((46 << 24) + random.getrandbits(24), (10 << 24) + random.getrandbits(24)) for _ in range(30)]) for _ in range(10_000)]
    with delay_packets(collector, "from", DELAY_MILLIS / 1000), delay_packets(collector, "to", DELAY_MILLIS / 1000):
        first_epoch = start_cluster(cluster) + 1
        epochs = range(first_epoch, first_epoch + EPOCH_COUNT)
        if not is_control:
            start_thread(send_flood, collector, datagrams, cluster.get_close(first_epoch - 1), cluster.get_close(epochs[-1]))
        scanners = {epoch: create_sources((epoch - first_epoch) * SCANNER_COUNT, SCANNER_COUNT) for epoch in epochs}
        for epoch in epochs:
            for index, source in enumerate(scanners[epoch]):
                sleep_until(cluster.get_close(epoch - 1) + (index + 0.5) * cluster.epoch_seconds / SCANNER_COUNT)
                for process in (collector, cluster["m02"], cluster["m03"]):
                    process.send_records(cluster.create_probes(source, 6))
        absent_count = 0
        for epoch in epochs:
            result = cluster.get_result(epoch, cluster["m02"])
            submission = gateway.get_json(f"/v1/submissions/{epoch}") or {}
            listed_count = sum(format_host(source) in str(result) for source in scanners[epoch])
            is_absent = "m01" not in result["contributors"]
            state = "absent" if is_absent else "partial" if "m01" in result["partial_contributors"] else "full"
            print(epoch - first_epoch, result["status"], len(result["contributors"]), state, f"listed={listed_count}", [loss["cause"] for loss in submission.get("losses", [])], flush=True)
            absent_count += is_absent
    return absent_count > 0, f"m01 is absent from {absent_count} of {EPOCH_COUNT} epochs"


run_scenario(run_test, member_count=6, epoch_seconds=4, collector_count=2, settings=SMALL_LAYOUT, isolated=True)
