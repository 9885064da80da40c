"""A spoofed SYN flood starts while three members' collectors are cut off from their gateways.

The flood's sources are random hosts of several ranges, which the noise floor must hide.
The arguments are the epoch's seconds, the outage's epochs, and the flood's epochs before the outage.
`--control` leaves the links up.
"""

import collections
import ipaddress
import random
import sys

from cluster import SMALL_LAYOUT, SetupError, run_scenario, sleep_until, start_cluster

EPOCH_SECONDS, OUTAGE_EPOCH_COUNT, LEAD_EPOCH_COUNT = [int(it) for it in sys.argv[1:] if it.isdigit()] or [4, 3, 0]
EPOCH_COUNT, TICKS_PER_EPOCH = LEAD_EPOCH_COUNT + OUTAGE_EPOCH_COUNT + 4, 20
# Each range's mean number of probes for each host, member and epoch.
RANGES = {"45.10.0.0/20": 0.5, "45.20.0.0/20": 2, "45.30.0.0/20": 5, "45.40.0.0/18": 1, "45.50.0.0/16": 0.3}


def create_records():
    records = []
    for text, density in RANGES.items():
        network = ipaddress.ip_network(text)
        first, size = int(network.network_address), network.num_addresses
        count = round(size * density / TICKS_PER_EPOCH)
        records += [(first + random.randrange(size), (10 << 24) + random.getrandbits(24)) for _ in range(count)]
    random.shuffle(records)
    return records


def run_test(cluster, is_control):
    collectors = cluster.collectors[:3]
    for collector in cluster.collectors[3:]:
        path = collector.directory / "config.toml"
        path.write_text("link_mbit_per_second = 1\n" + path.read_text())
    first_epoch = start_cluster(cluster) + 1
    epochs = range(first_epoch, first_epoch + EPOCH_COUNT)
    for epoch in epochs:
        for tick in range(TICKS_PER_EPOCH):
            sleep_until(cluster.get_close(epoch - 1) + (tick + 0.5) * cluster.epoch_seconds / TICKS_PER_EPOCH)
            for collector in collectors:
                if not is_control and (epoch, tick) == (first_epoch + LEAD_EPOCH_COUNT, 0):
                    collector.block_peers()
                if not is_control and (epoch, tick) == (first_epoch + LEAD_EPOCH_COUNT + OUTAGE_EPOCH_COUNT, 0):
                    collector.unblock_peers()
                collector.send_records(create_records())
    listed_count = published_count = 0
    for epoch in epochs:
        result = cluster.get_result(epoch, cluster.gateways[-1])
        sources = result.get("sources", [])
        ranges = collections.Counter(source["prefix"].split(".")[1] for source in sources)
        host_count = sum(len(source["hosts"]) for source in sources)
        print(f"+{epoch - first_epoch} {result['status']} members={len(result['contributors'])} partial={result['partial_contributors']}",
              f"prefixes={len(sources)} hosts={host_count} by second octet: {dict(ranges)}")
        listed_count += len(sources)
        published_count += result["status"] == "published"
    if published_count < EPOCH_COUNT - OUTAGE_EPOCH_COUNT - 2:
        raise SetupError(f"only {published_count} of {EPOCH_COUNT} epochs were published")
    return listed_count > 0, f"the results have {listed_count} spoofed prefixes"


run_scenario(run_test, member_count=6, epoch_seconds=EPOCH_SECONDS, collector_count=2, settings=SMALL_LAYOUT, isolated=True)
