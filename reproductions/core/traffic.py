"""Encodes IPFIX records, and sends traffic in which each single member's vote decides a listing."""

import ipaddress
import itertools
import random
import struct
import time

from cluster import sleep_until

SAMPLING_INTERVAL = 1000
COMMON_FIELDS = [(4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4), (152, 8), (153, 8)]
ADDRESS_FIELDS = {4: [(8, 4), (12, 4)], 6: [(27, 16), (28, 16)]}
CLOSE_OFFSETS = (-0.09, -0.04, -0.012, 0.008, 0.035, 0.085)
SYN, SYN_ACK, TCP, UDP = 2, 18, 6, 17
EXTRA_ADDRESS_SPACE = "2001:db8:4000::/34"


def get_family(address):
    return 6 if address >> 32 else 4


def format_prefix(source):
    if get_family(source) == 4:
        return f"{ipaddress.IPv4Address(source)}/32"
    return str(ipaddress.IPv6Network((source >> 64 << 64, 64)))


def encode_set(set_id, body):
    return struct.pack("!HH", set_id, len(body) + 4) + body


def encode_messages(flows, now_seconds):
    """Each flow is (source, destination, protocol, flags, source port, port, packets, millis)."""
    end_millis = int(now_seconds * 1000)
    for family, size in ((4, 4), (6, 16)):
        fields = ADDRESS_FIELDS[family] + COMMON_FIELDS
        template = struct.pack("!HH", 256 + family, len(fields))
        template += b"".join(struct.pack("!HH", *field) for field in fields)
        records = [
            source.to_bytes(size)
            + destination.to_bytes(size)
            + struct.pack("!BBHHIII", *header, packets, packets * 60, SAMPLING_INTERVAL)
            + struct.pack("!QQ", end_millis - millis, end_millis)
            for source, destination, *header, packets, millis in flows
            if get_family(source) == family
        ]
        for index in range(0, len(records), 60):
            body = encode_set(2, template)
            body += encode_set(256 + family, b"".join(records[index : index + 60]))
            yield struct.pack("!HHIII", 10, len(body) + 16, int(now_seconds), 0, 1) + body


def send_flows(process, flows):
    for message in encode_messages(flows, time.time()):
        process.flow_socket.sendto(message, ("127.0.0.1", process.port + 2))


def create_used_address(family, index):
    if family == 4:
        return 172 << 24 | (16 + index % 16) << 16 | (index // 16 % 256) << 8 | 5
    return (0x20010DB84000 + index % 0x4000) << 80 | 5


class Generator:
    def __init__(self, cluster, seed):
        self.cluster, self.random, self.used_prefixes = cluster, random.Random(seed), set()
        self.members = [gateway.name for gateway in cluster.gateways]
        processes = cluster.gateways + cluster.collectors
        self.inputs = {m: [p for p in processes if p.party == m] for m in self.members}
        self.target_indexes, self.slow_scanners, self.batches = itertools.count(1), [], {}
        self.first_epoch = cluster.get_epoch()
        self.steady_senders = [
            (member, kind, self.create_source(family, f"steady-{kind}-v{family}-{member}"), index)
            for member in self.members
            for index, (family, kind) in enumerate(
                itertools.product((4, 6), ("syn_ack", "udp", "long"))
            )
        ]

    def create_source(self, family, label):
        while True:
            bits = self.random.getrandbits(32)
            prefix = 32 << 16 | bits >> 11 if family == 4 else 0x2A00 << 32 | bits >> 4
            if prefix not in self.used_prefixes:
                break
        self.used_prefixes.add(prefix)
        source = prefix << 8 | 9 if family == 4 else prefix << 80 | 7 << 64 | 9
        self.cluster.source_labels[format_prefix(source)] = label
        return source

    def create_probe(self, source):
        index = next(self.target_indexes)
        target = 10 << 24 | 1 + index * 257 % 16_000_000
        if get_family(source) == 6:
            target = 0x20010DB88000 << 80 | index * 65537 << 48 | 1
        return source, target, TCP, SYN, 40000, 23, 1, 0

    def add_flow(self, member, flow, kind, offset=None, process=None):
        if offset is None:
            offset = self.cluster.epoch_seconds * self.random.randrange(2, 9) / 10
        process = process or self.random.choice(self.inputs[member])
        self.batches.setdefault((offset, process.name), []).append((kind, flow))

    def add_probes(self, source, members, count=5, **options):
        for member in members:
            for _ in range(count):
                self.add_flow(member, self.create_probe(source), "scan", **options)

    def pick_others(self, member):
        return self.random.sample([other for other in self.members if other != member], 2)

    def add_flood(self, member, family, destination, vector):
        """Adds a large sender, and senders of 10 and 9 sampled packets that scan two others."""
        header = {"syn": (TCP, SYN, 41000, 80), "syn_ack": (TCP, SYN_ACK, 80, 41000)}[vector]
        packet_count = 1000 * self.cluster.epoch_seconds
        bulk = self.create_source(family, "bulk")
        self.add_flow(member, (bulk, destination, *header, packet_count, 500), "flood")
        for count in (10, 9):
            source = self.create_source(family, f"flood-{vector}-{count}-v{family}-{member}")
            self.add_probes(source, self.pick_others(member))
            for part in (3, 3, count - 6):
                self.add_flow(member, (source, destination, *header, part, 100), "flood")

    def add_steady_traffic(self, epoch):
        seconds = self.cluster.epoch_seconds
        for member, kind, source, index in self.steady_senders:
            family = get_family(source)
            destination = create_used_address(family, 4080 + index)
            self.add_probes(source, self.pick_others(member))
            header = (TCP, SYN_ACK, 80, 41000) if kind == "syn_ack" else (UDP, 0, 41000, 443)
            for number, process in enumerate(self.inputs[member]):
                flow = (source, destination + number, *header)
                if kind != "long":
                    for step in (2, 4, 6, 8):
                        part = (*flow, 50 * seconds, 250 * seconds)
                        self.add_flow(member, part, "steady", seconds * step / 10, process)
                elif (epoch + number) % 3 == 0:
                    part = (*flow, 600 * seconds, 3000 * seconds)
                    self.add_flow(member, part, "steady", seconds / 2, process)
            age_epochs = epoch - self.first_epoch
            if kind == "syn_ack" and age_epochs > 240 // seconds and epoch % (160 // seconds) == 0:
                self.add_flood(member, family, destination, "syn_ack")

    def run_forever(self):
        cluster, close_sources = self.cluster, []
        epoch, seconds = cluster.get_epoch(), cluster.epoch_seconds
        while cluster.is_running:
            epoch, self.batches = max(epoch + 1, cluster.get_epoch()), {}
            for source, others in close_sources:
                self.add_probes(source, others)
            close_sources = []
            for member, family in itertools.product(self.members, (4, 6)):
                for count in (5, 4):
                    source = self.create_source(family, f"scan-{count}-v{family}-{member}")
                    self.add_probes(source, self.pick_others(member))
                    self.add_probes(source, [member], count)
                source = self.create_source(family, f"slow-v{family}-{member}")
                self.slow_scanners.append((source, member))
                if (epoch - self.first_epoch) * seconds > 40:
                    self.add_flood(member, family, create_used_address(family, epoch % 4000), "syn")
            self.slow_scanners = self.slow_scanners[-16 * len(self.members) :]
            for source, member in self.slow_scanners:
                self.add_probes(source, self.pick_others(member))
                self.add_probes(source, [member], self.random.choice((0, 1, 1, 1, 2)))
            for member, offset in itertools.product(self.members, CLOSE_OFFSETS):
                for process in self.inputs[member]:
                    label = f"close{offset:+}-{process.name}"
                    source = self.create_source(self.random.choice((4, 6)), label)
                    close_sources.append((source, self.pick_others(member)))
                    self.add_probes(*close_sources[-1])
                    self.add_probes(source, [member], offset=seconds + offset, process=process)
            self.add_steady_traffic(epoch)
            for (offset, name), items in sorted(self.batches.items()):
                sleep_until(epoch * seconds + offset)
                start = time.time()
                send_flows(cluster[name], [flow for _, flow in items])
                sent = [(kind, flow[0], flow[6]) for kind, flow in items if kind != "steady"]
                cluster.record("sent", member=cluster[name].party, start=start, items=sent)
