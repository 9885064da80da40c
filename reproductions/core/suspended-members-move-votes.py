"""Suspensions of several lengths around a close move or remove the votes of full contributors.

They hit a gateway with an embedded collector, one with only a separate collector, and a separate
collector. Needs root and a C compiler. --control leaves them out.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from cluster import (
    SMALL_LAYOUT,
    create_sources,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
)
from delay_line import delay_packets
from suspension import enable_suspension, suspend_process

EPOCH_SECONDS, ROUND_TRIP_SECONDS = 4, 0.02
# The start relative to a close, and the length, in seconds.
SUSPENSIONS = [(-0.3, 0.25), (-0.05, 0.7), (-0.3, 2), (-3, 2), (0.05, 0.5), (-0.3, 9)]


def probe_around_suspension(cluster, process, receiver, sources, start, seconds):
    """Returns the epoch in which each of the two `sources` has probed."""
    epochs = []
    for source, send_time in zip(sources, [start - 0.1, start + seconds + 0.02 + 0.2 * (0 < seconds < 0.3)]):
        sleep_until(send_time)
        receiver.send_records(cluster.create_probes(source, 6))
        epochs.append(int(time.time()) // EPOCH_SECONDS)
        if seconds and len(epochs) == 1:
            sleep_until(start)
            suspend_process(process, seconds)
    return dict(zip(sources, epochs))


def count_wrong_votes(cluster, targets, epoch, offset, seconds):
    sources, epochs = create_sources(6 * epoch, 6), range(epoch, epoch + 4)
    start, wrong_count = cluster.get_close(epoch) + offset, 0
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(probe_around_suspension, cluster, *target, sources[index::3], start, seconds)
            for index, target in enumerate(targets.values())
        ]
        for current in epochs:
            sleep_until(cluster.get_close(current) - 2)
            for other in cluster.gateways[-2:]:
                other.send_records([r for source in sources for r in cluster.create_probes(source, 6)])
    results = {current: cluster.get_result(current, cluster.gateways[-1]) for current in epochs}
    for member, future in zip(targets, futures):
        states = []
        for current, result in results.items():
            hosts = [host for source in result["sources"] for host in source["hosts"]]
            if member not in result["contributors"]:
                states.append("absent")
            elif member in result["partial_contributors"]:
                states.append("partial")
            else:
                is_right = all((format_host(s) in hosts) == (e == current) for s, e in future.result().items())
                states.append("full" if is_right else "WRONG")
        print(f"{offset=} {seconds=} {member}", states, flush=True)
        wrong_count += states.count("WRONG")
    return wrong_count


def run_test(cluster, is_control):
    names = {"m01": ("m01", "m01"), "m02": ("m02", "m02-c1"), "m03": ("m03-c1", "m03-c1")}
    targets = {member: [cluster[name] for name in pair] for member, pair in names.items()}
    for process in cluster.collectors:
        path = process.directory / "config.toml"
        path.write_text("link_mbit_per_second = 1\n" + path.read_text())
    path = cluster["m02"].directory / "config.toml"
    path.write_text(re.sub(r"(?m)^\[+collector\b.*\n(?:(?!\[).*\n)*", "", path.read_text()))
    with ExitStack() as stack:
        for process, _ in targets.values():
            enable_suspension(process)
            stack.enter_context(delay_packets(process, "to", ROUND_TRIP_SECONDS))
        start_cluster(cluster)
        wrong_count = sum(
            count_wrong_votes(cluster, targets, cluster.get_epoch() + 1, offset, 0 if is_control else seconds)
            for offset, seconds in SUSPENSIONS
        )
    return wrong_count > 0, f"{wrong_count} submissions of full contributors have wrong votes"


settings = f"[detection]\nscan_window_seconds = {EPOCH_SECONDS}\n{SMALL_LAYOUT}"
run_scenario(run_test, member_count=8, epoch_seconds=EPOCH_SECONDS, collector_count=2, settings=settings, isolated=True)
