"""A collector's successor starts before a close, and the old process stops after it. The member stays partial.

`--control` stops the old process first.
"""

import copy
import shutil
import signal

from cluster import BASE_PORT, SMALL_LAYOUT, run_scenario, sleep_until, start_cluster


def run_test(cluster, is_control):
    epoch = start_cluster(cluster) + 1
    previous = cluster["m01-c1"]
    successor = cluster.processes["successor"] = copy.copy(previous)
    successor.directory = previous.directory.with_name("successor")
    shutil.copytree(previous.directory, successor.directory)
    path = successor.directory / "config.toml"
    path.write_text(path.read_text().replace(f":{previous.port + 1}", f":{BASE_PORT + 901}").replace(f":{previous.port + 2}", f":{BASE_PORT + 902}"))
    sleep_until(cluster.get_close(epoch) - 1)
    if is_control:
        previous.stop_process(signal.SIGTERM)
    successor.start_process()
    sleep_until(cluster.get_close(epoch) + 1)
    previous.stop_process(signal.SIGTERM)
    partial_count = sum("m01" in cluster.get_result(epoch + index)["partial_contributors"] for index in range(3, 8))
    return partial_count > 0, f"m01 is partial in {partial_count} of 5 later epochs"


run_scenario(run_test, member_count=6, epoch_seconds=2, collector_count=2, settings=SMALL_LAYOUT)
