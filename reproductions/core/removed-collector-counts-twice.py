"""A collector is cut off after its gateway has read its counts, is removed, and then sends them again.

Each host sends 3 probes. `--control` does not remove the collector.
"""

import collections
import time

from cluster import (
    SMALL_LAYOUT,
    SetupError,
    create_sources,
    format_host,
    run_scenario,
    sleep_until,
    start_cluster,
    wait_until,
)

PROBE_COUNT, HOSTS_PER_ROUND, ROUND_COUNT = 3, 15, 2


def cut_link(cluster, gateway, collector, sources):
    """The gateway reads the last frames only after the cut, so their responses are lost."""
    for index, source in enumerate(sources):
        if index == len(sources) - 4:
            gateway.pause_process()
        collector.send_records(cluster.create_probes(source, PROBE_COUNT))
        time.sleep(0.02)
    collector.block_peers()
    gateway.resume_process()


def run_test(cluster, is_control):
    pairs = list(zip(cluster.gateways, cluster.collectors, strict=True))
    for collector in cluster.collectors:
        path = collector.directory / "config.toml"
        path.write_text(f"link_mbit_per_second = 1\n{path.read_text()}")
    start_cluster(cluster)
    sources = create_sources(1, HOSTS_PER_ROUND * ROUND_COUNT)
    for index in range(ROUND_COUNT):
        for gateway, collector in pairs:
            cut_link(cluster, gateway, collector, sources[index::ROUND_COUNT])
        time.sleep(4)
        for gateway, collector in pairs:
            name = next(it["name"] for it in gateway.get_json("/v1/status")["intake"]["collectors"] if it["name"] != "embedded")
            if not is_control and (response := gateway.get_text(f"/v1/collectors/{name}", method="DELETE"))[0] >= 300:
                raise SetupError(f"the removal failed: {response}")
            collector.unblock_peers()
        wait_until(lambda: all(collector.is_healthy() for collector in cluster.collectors), 30, "the collectors' return")
        sleep_until(cluster.get_close(cluster.get_epoch() + 1) + 1)
    counts = collections.Counter(
        gateway.get_json(f"/v1/explain/{format_host(source)}")["own_evidence"]["window_probe_count"] for gateway, _ in pairs for source in sources
    )
    return max(counts) > PROBE_COUNT, f"hosts by their probes in the scan window: {dict(counts)}"


run_scenario(run_test, member_count=6, epoch_seconds=4, collector_count=2, settings=SMALL_LAYOUT, isolated=True)
