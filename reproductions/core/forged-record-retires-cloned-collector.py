"""Of two collectors with one name, the earlier is down. One record with its exporter's address, sent to the other, ends the partial mark.

`--control` leaves the forged record out.
"""

import copy
import shutil
import socket

from cluster import (
    BASE_PORT,
    SMALL_LAYOUT,
    create_sources,
    encode_netflow_v5,
    run_scenario,
    sleep_until,
    start_cluster,
)


def clone_collector(cluster, original, port):
    clone = cluster.processes[f"clone-{port}"] = copy.copy(original)
    clone.directory, clone.port = original.directory.with_name(f"clone-{port}"), port
    shutil.copytree(original.directory, clone.directory, ignore=shutil.ignore_patterns("data"))
    path = clone.directory / "config.toml"
    path.write_text(path.read_text().replace(f":{original.port + 1}", f":{port + 1}").replace(f":{original.port + 2}", f":{port + 2}"))
    clone.start_process()
    return clone


def run_test(cluster, is_control):
    def send_record(exporter_index, collector):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.bind((f"127.0.0.{exporter_index}", 0))
            sender.sendto(encode_netflow_v5(cluster.create_probes(create_sources(0, 1)[0], 1)), ("127.0.0.1", collector.port + 2))

    def run_epoch(epoch, routes):
        sleep_until(cluster.get_close(epoch) - 1)
        for route in routes:
            send_record(*route)

    first_epoch = start_cluster(cluster) + 1
    original = cluster["m01-c1"]
    clone = clone_collector(cluster, original, BASE_PORT + 900)
    for index in range(3):
        run_epoch(first_epoch + index, [(2, original), (3, clone)])
    sleep_until(cluster.get_close(first_epoch + 3))
    original.stop_process()
    for index in range(4, 11):
        forged = [(2, clone)] if index == 5 and not is_control else []
        run_epoch(first_epoch + index, [(3, clone), *forged])
    partial_members = cluster.get_result(first_epoch + 10)["partial_contributors"]
    return "m01" not in partial_members, f"partial_contributors={partial_members}"


run_scenario(run_test, member_count=7, epoch_seconds=2, collector_count=2, settings=SMALL_LAYOUT)
