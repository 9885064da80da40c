"""A gateway restarts with an intact disk while five epochs are delayed, and its event ids jump.

Group b is paused for 11 s, with epochs of 2 s. --control restarts the gateway without the pause.
"""

import signal
import time

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    create_sources,
    list_events,
    run_scenario,
    send_scanners,
    sleep_until,
    start_cluster,
    wait_until,
)


def publish_source(cluster, index):
    epoch = cluster.get_epoch() + 1
    sleep_until(cluster.get_close(epoch) - 1)
    send_scanners(cluster, create_sources(index, 1), member_count=4)
    if not (cluster.get_result(epoch) or {}).get("sources"):
        raise SetupError(f"epoch {epoch} lists no source")


def run_test(cluster, is_control):
    gateway, nodes = cluster.gateways[0], [] if is_control else cluster.get_group("b")
    start_cluster(cluster)
    publish_source(cluster, 1)
    last_id = wait_until(lambda: list_events(gateway)[1], 5, "event")[-1]["id"]
    for node in nodes:
        node.pause_process()
    sleep_until(cluster.get_close(cluster.get_epoch() + 4) + 1)
    gateway.stop_process(signal.SIGTERM)
    for node in nodes:
        node.resume_process()
    time.sleep(5)
    gateway.start_process()
    wait_until(gateway.is_healthy, 20, "healthy gateway")
    publish_source(cluster, 2)
    next_id = wait_until(lambda: list_events(gateway, last_id)[1], 5, "later event")[0]["id"]
    return next_id != last_id + 1, f"event {last_id} is followed by {next_id}"


run_scenario(run_test, member_count=6, epoch_seconds=2, settings=SMALL_LAYOUT)
