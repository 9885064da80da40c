"""Compares the API and every consumer of four gateways with a model of the signed results and the policy, under load and faults.

DURATION (seconds), SEED, RETENTION (of the groups) and FAULTS (names, separated by commas) come from the environment.
--control injects no fault. It needs nft, BIRD, crowdsec-firewall-bouncer and libfaketime, and runs in its own namespaces.
"""

import collections
import contextlib
import datetime
import functools
import ipaddress
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path

from consumers import (
    Bird,
    Bouncer,
    StreamConsumer,
    WebhookConsumer,
    format_rule,
    read_nftables_sets,
)
from packets import send_ipfix
from testbed import (
    BINARY,
    IS_CONTROL,
    SMALL_LAYOUT,
    DiskFiller,
    SetupError,
    enter_namespaces,
    mount_small_disk,
    run_scenario,
    start_cluster,
)

DURATION, SEED = int(os.environ.get("DURATION", "600")), int(os.environ.get("SEED", "1"))
EPOCH_SECONDS, STEADY_COUNT, OWN_SPACE = 2, 10, "45.200.0.0/16"
# A difference is an error once it has lasted this long without a fault. A webhook's retry takes up to 30 s.
MAX_LAG_SECONDS = {"webhook": 42, "webhook floods": 42, "default": 12}
POLICIES = [
    {"retention": 3600, "expiry_seconds": 40, "include_prefixes": False, "min_members": 3, "max_entries": 50_000},
    {"retention": 60, "expiry_seconds": 60, "include_prefixes": False, "min_members": 3, "max_entries": 50_000},
    {"retention": 3600, "expiry_seconds": 31, "include_prefixes": True, "min_members": 5, "max_entries": 50_000},
    {"retention": 120, "expiry_seconds": 100, "include_prefixes": False, "min_members": 3, "max_entries": 150},
]
DIRECT_VECTORS = {"syn", "icmp", "udp", "ack_rst", "gre"}
RULE_LABELS = {"dns": ["port_53"], "ntp": ["port_123"], "ssdp": ["port_1900"], "fragment": ["fragment", "port_0"], "syn_ack": ["syn_ack"]}
# protocol, source port, destination port, TCP flags, fragment offset
FLOODS = [(17, 53, 4000, 0, 0), (17, 123, 4000, 0, 0), (17, 1900, 4000, 0, 0), (17, 0, 0, 0, 185), (6, 80, 4000, 0x12, 0), (6, 4000, 80, 2, 0), (17, 4000, 5000, 0, 0)]
START_TIME = time.time()
counts, errors, results = collections.Counter(), [], {}
parse_network = functools.cache(ipaddress.ip_network)


def log_message(text):
    print(f"{time.time() - START_TIME:6.1f} {text}", flush=True)


def report_error(text):
    errors.append(text)
    log_message(f"ERROR {text[:700]}")


def parse_epoch(text):
    return int(datetime.datetime.fromisoformat(text).timestamp()) // EPOCH_SECONDS


def merge_evidence(sources):
    levels = {key: max(source[key] for source in sources) for key in ("min_members", "min_packets")}
    return levels | {key: sorted({flag for source in sources for flag in source[key]}) for key in ("kinds", "vectors", "services")}


def compute_action(evidence):
    if set(evidence["vectors"]) - DIRECT_VECTORS:
        return "rate_limit"
    return "monitor" if not evidence["kinds"] or ("flood" in evidence["kinds"] and not evidence["vectors"]) else "block"


def compute_blocklist(policy, allowlist, last_epoch, now):
    observations = collections.defaultdict(list)
    for epoch in range(int(now - policy["expiry_seconds"]) // EPOCH_SECONDS, last_epoch + 1):
        for source in results.get(epoch, {}).get("sources", []):
            for prefix in source["hosts"] + [source["prefix"]] * policy["include_prefixes"]:
                observations[prefix].append((epoch, source))
    entries = {}
    for prefix, items in observations.items():
        epochs = [epoch for epoch, source in items if source["min_members"] >= policy["min_members"]]
        if epochs and not any(parse_network(prefix).overlaps(parse_network(other)) for other in [OWN_SPACE, *allowlist]):
            evidence = merge_evidence([source for _, source in items])
            entries[prefix] = {"last_epoch": epochs[-1], "action": compute_action(evidence), **evidence}
    entries = {prefix: entry for prefix, entry in entries.items()
               if (enclosing := observations[prefix][0][1]["prefix"]) == prefix or enclosing not in entries}
    ranking = sorted(entries, key=lambda prefix: (-entries[prefix]["min_members"], -entries[prefix]["last_epoch"], -entries[prefix]["min_packets"],
                                                  parse_network(prefix).version, parse_network(prefix)))
    return {prefix: entries[prefix] for prefix in ranking[:policy["max_entries"]]}


def compute_flood_events(last_epoch):
    absent_counts, events = {}, []
    for epoch, result in sorted(results.copy().items()):
        if result["status"] == "published" and epoch <= last_epoch:
            active = {flood["vector"] for flood in result["activity"]["floods"]} | set(result["activity"]["spoofed_floods"])
            for vector in active | set(absent_counts):
                if vector not in absent_counts:
                    events.append((epoch, "flood_started", vector))
                absent_counts[vector] = 0 if vector in active else absent_counts[vector] + 1
                if absent_counts[vector] == 2:
                    events.append((epoch, "flood_ended", vector))
                    del absent_counts[vector]
    return set(absent_counts), events


def create_address(index):
    block = 1 + index // 3
    return f"2c08:{block:x}:1:{index % 3}::1" if block % 4 == 0 else f"45.{1 + block // 250}.{block % 250}.{1 + index % 3 * 40}"


def send_traffic(cluster, stop_event):
    generator, fresh_index, flood_mask = random.Random(SEED), 3000, set()
    while not stop_event.is_set():
        cluster.wait_for_next_epoch()
        fresh_index += 9
        indexes = [*range(12), *generator.sample(range(12, 200), 8), *range(fresh_index, fresh_index + 4)]
        addresses = [create_address(index) for index in indexes] + [f"45.200.{fresh_index % 250}.9"] * (generator.random() < 0.1)
        flood_mask ^= {index for index in range(len(FLOODS)) if generator.random() < 0.15}
        floods = [(create_address(generator.randrange(200)), FLOODS[index], generator.choice([3, 6])) for index in flood_mask for _ in range(2)]
        scans = [(address, generator.choice([22, 23, 445]), generator.choice([3, 3, 6])) for address in addresses]
        for number, gateway in enumerate(cluster.gateways[:6]):
            records, victim6 = [], parse_network(gateway.description["address_space"][1])[10]
            for address, port, member_count in scans:
                targets = [f"2001:db8:8000:{index + 1}::1" if ":" in address else str(gateway.unused_space[index + 1]) for index in range(6)]
                records += [(address, target, 6, 40000, port, 2, 1, 60, 0) for target in targets if number < member_count]
            records += [(address, str(victim6 if ":" in address else gateway.address_space[10]), *flood[:4], 2_000_000, 1_000_000_000, flood[4])
                        for address, flood, member_count in floods if number < member_count]
            send_ipfix(cluster, gateway, records)


def follow_results(cluster, stop_event):
    while not stop_event.wait(0.1):
        for result in cluster.gateways[0].get_lines(f"/v1/epochs?after={max(results, default=0)}") or []:
            results[result["epoch"]] = result


class Subject:
    """A gateway under test, with its consumers."""

    def __init__(self, cluster, gateway, policy, stack):
        self.cluster, self.gateway, self.policy, self.name = cluster, gateway, dict(policy), gateway.name
        self.generator, self.data_directory = random.Random(f"{SEED} {self.name}"), gateway.data_directory
        gateway.stop_process()
        stack.enter_context(mount_small_disk(self.data_directory))
        self.output_directory = cluster.directory / f"outputs-{self.name}"
        self.output_directory.mkdir()
        stack.enter_context(mount_small_disk(self.output_directory, "8m"))
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        cluster.children.append(holder)
        self.nft = ["nsenter", "-t", str(holder.pid), "-n", "nft"]
        self.bird, self.webhook = Bird(cluster, self.name, self.output_directory), WebhookConsumer()
        self.clock_path, self.faults, self.has_loss, self.allowed_prefixes = cluster.directory / f"clock-{self.name}", [], False, set()
        self.is_faulty, self.recovery_time, self.differences, self.allowlist = False, time.time(), {}, {}
        self.lock, self.resumption_time, self.disk_loss_time = threading.Lock(), 0, 0
        gateway.original_config = re.sub(r'retention = ".*"', f'retention = "{policy["retention"]}s"', gateway.original_config)
        # With a short retention, `cluster up` writes a [blocklist] table.
        gateway.original_config = re.sub(r"\[blocklist\]\nexpiry_seconds = \d+\n", "", gateway.original_config)
        gateway.original_config = gateway.original_config.replace("address_space = [", f'address_space = ["{OWN_SPACE}", ')
        self.write_config()
        time.sleep(0.3)
        self.start_process()
        gateway.wait_for_catch_up()
        self.stream, self.bouncer = StreamConsumer(gateway), Bouncer(cluster, gateway)

    def write_config(self):
        lines = ["[blocklist]", "enforce = true", *(f"{key} = {json.dumps(value)}" for key, value in self.policy.items() if key != "retention")]
        reload_bird = ["birdc", "-s", str(self.bird.socket_path), "configure"]
        for name, command in [("nftables", [*self.nft, "-f", f"{self.output_directory}/nftables"]), ("bird", reload_bird), ("flowspec", reload_bird), ("text", [])]:
            lines += ["[[blocklist.outputs]]", f'format = "{name}"', f'path = "{self.output_directory / name}"', f"command = {json.dumps(command)}"]
        self.gateway.write_config("\n".join([*lines, "[[webhooks]]", f'url = "{self.webhook.url}"']))

    def set_clock_offset(self, seconds):
        self.clock_path.with_suffix(".tmp").write_text(f"{seconds:+}\n")
        self.clock_path.with_suffix(".tmp").rename(self.clock_path)

    def start_process(self, offset=None):
        self.set_clock_offset(offset or 0)
        self.gateway.start_process(None if offset is None else {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))), "FAKETIME_TIMESTAMP_FILE": str(self.clock_path),
            "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})

    @contextlib.contextmanager
    def stop_gateway(self, durations=(0, 0, 3, 10), offset=None):
        self.gateway.stop_process(self.generator.choice([signal.SIGKILL, signal.SIGTERM]))
        if self.generator.random() < 0.5:
            subprocess.run([*self.gateway.description["command"], "--withdraw"], capture_output=True, check=False)
        yield
        self.sleep_for(durations)
        self.start_process(offset)

    def sleep_for(self, durations):
        seconds = self.generator.choice(durations)
        self.faults[-1] += f" {seconds}s"
        time.sleep(seconds)

    def erase_disk(self):
        for path in self.data_directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def inject_restart(self):
        with self.stop_gateway((0, 0, 5, 20, 50, 75)):
            pass

    def inject_pause(self):
        self.resumption_time = float("inf")
        os.kill(self.gateway.pid, signal.SIGSTOP)
        self.sleep_for((2, 8, 35, 70))
        self.resumption_time = time.time()
        os.kill(self.gateway.pid, signal.SIGCONT)

    def inject_partition(self):
        """Drops the packets of the gateway's connections to the nodes, which its group id identifies."""
        ports = ", ".join(str(int(node["http_addr"].rsplit(":", 1)[1]) - 1) for node in self.cluster.aggregators)
        group_id, command = 5000 + int(self.name[1:]), self.gateway.description["command"]
        with self.stop_gateway((0,)):
            self.gateway.description["command"] = ["setpriv", f"--regid={group_id}", "--clear-groups", *command]
        self.gateway.description["command"] = command
        time.sleep(self.generator.choice([0, 4]))
        script = f"table inet cut_{self.name} {{ chain output {{ type filter hook output priority 0; meta skgid {group_id} tcp dport {{ {ports} }} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        self.sleep_for((8, 35, 65))
        subprocess.run(["nft", "delete", "table", "inet", f"cut_{self.name}"], check=True)
        time.sleep(6)

    def inject_old_disk(self):
        copy = self.cluster.directory / f"copy-{self.name}"
        os.kill(self.gateway.pid, signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(self.data_directory, copy)
        os.kill(self.gateway.pid, signal.SIGCONT)
        self.sleep_for((10, 30))
        with self.stop_gateway():
            if self.generator.random() < 0.5:
                self.faults[-1] += " in place"
                for path in list(self.data_directory.rglob("*")):
                    if path.is_file() and not (copy / path.relative_to(self.data_directory)).exists():
                        path.unlink()
            else:
                self.erase_disk()
            shutil.copytree(copy, self.data_directory, dirs_exist_ok=True)
        shutil.rmtree(copy)
        self.has_loss = True

    def inject_empty_disk(self):
        with self.stop_gateway():
            self.erase_disk()
            self.has_loss, self.allowlist = True, {}
        # A backup would keep the allowlist and the events that the model has now forgotten.
        shutil.rmtree(self.cluster.directory / f"backup-{self.name}", ignore_errors=True)

    def inject_restore(self):
        backup = self.cluster.directory / f"backup-{self.name}"
        process = subprocess.run([BINARY, "backup", "--config", self.gateway.config_path, "--output", backup], capture_output=True, text=True, check=False)
        if process.returncode != 0:
            return report_error(f"{self.name}: the backup failed: {process.stderr}")
        self.sleep_for((0, 10))
        with self.stop_gateway():
            self.erase_disk()
            shutil.copytree(backup, self.data_directory, dirs_exist_ok=True)
        self.has_loss = True

    def inject_corruption(self):
        with self.stop_gateway():
            name = self.generator.choice(["events-v1.redb", "ledger/entries.redb", "ledger/bodies-v1"])
            path, self.has_loss = self.data_directory / name, self.has_loss or name == "events-v1.redb"
            mode = self.generator.choice(["flip", "truncate", "delete"])
            self.faults[-1] += f" {name} {mode}"
            for file in sorted(path.iterdir())[-10::2] if path.is_dir() else [path] * path.exists():
                data = bytearray(file.read_bytes())
                for _ in range(1 + len(data) // 2000):
                    data[self.generator.randrange(len(data))] ^= 0x10
                file.unlink() if mode == "delete" else file.write_bytes(data if mode == "flip" else file.read_bytes()[:len(data) // 2])

    def inject_full_disk(self):
        directories = self.generator.choice([[self.data_directory], [self.output_directory], [self.data_directory, self.output_directory]])
        fillers = [DiskFiller(directory) for directory in directories]
        self.sleep_for((10, 45, 70))
        if self.generator.random() < 0.4 and "FAULTS" not in os.environ:
            self.faults[-1] += " restart"
            with self.stop_gateway((0,)):
                self.has_loss = True
            time.sleep(8)
        for filler in fillers:
            filler.free_disk()

    def inject_wrong_clock(self):
        with self.stop_gateway(offset=self.generator.choice([-3600, -20, 0, 20, 3600])):
            pass
        time.sleep(6)
        self.set_clock_offset(self.generator.choice([-3600, -20, 20, 3600]))

    def inject_policy_change(self):
        with self.lock, self.stop_gateway((0, 5)):
            key, value = self.generator.choice([("min_members", 8 - self.policy["min_members"]), ("include_prefixes", not self.policy["include_prefixes"])])
            self.policy[key], self.has_loss = value, True
            self.write_config()

    def inject_consumer_outage(self):
        self.stream.is_paused, self.webhook.mode = True, self.generator.choice(["refuse", "lose"])
        self.bouncer.process.send_signal(signal.SIGSTOP)
        self.sleep_for((10, 40, 130 if self.policy["retention"] == 60 else 20))
        self.bouncer.process.send_signal(signal.SIGCONT)
        self.stream.is_paused, self.webhook.mode = False, "accept"

    def change_allowlist(self):
        with self.lock:
            if self.allowlist and self.generator.random() < 0.45:
                prefix = self.generator.choice(list(self.allowlist))
                status = self.gateway.send_request(f"/v1/allowlist/{prefix}", "DELETE")[0]
                if status == 200:
                    del self.allowlist[prefix]
            else:
                address = create_address(self.generator.randrange(60))
                prefix = str(ipaddress.ip_network((address, self.generator.choice([128, 48] if ":" in address else [32, 24, 22])), strict=False))
                status, text, _ = self.gateway.send_request("/v1/allowlist", "POST", {"prefix": prefix, "reason": "test"})
                if status == 200:
                    self.allowlist[prefix] = json.loads(text)
            counts[f"allowlist change {status}"] += 1
        self.check_blocklist()

    def inject_faults(self, deadline):
        names = os.environ.get("FAULTS", "").split(",") if "FAULTS" in os.environ else [name[7:] for name in dir(self) if name.startswith("inject_") and name != "inject_faults"]
        while time.time() < deadline:
            self.change_allowlist()
            time.sleep(1)
            if not IS_CONTROL:
                self.is_faulty = True
                for _ in range(self.generator.choice([1, 1, 2])):
                    self.faults.append(name := self.generator.choice(names))
                    if name == "restore":
                        self.gateway.wait_for_catch_up()
                    getattr(self, f"inject_{name}")()
                    counts[f"fault {name}"] += 1
                    if name in ("empty_disk", "old_disk", "restore") or re.search("^full_disk.*restart", self.faults[-1]):
                        self.disk_loss_time = time.time()
                    log_message(f"{self.name}: {self.faults[-1]} has ended")
                    time.sleep(self.generator.choice([0.3, 2]))
                    if self.gateway.child.poll() is not None:
                        log_message(f"{self.name} has exited: {self.gateway.log_path.read_text()[-300:]}")
                        counts["gateway exits"] += 1
                        self.start_process()
                self.is_faulty, self.recovery_time = False, time.time()
            time.sleep(self.generator.choice([16, 16, 25, 46]))

    def check_blocklist(self):
        """Returns the entries, unless the list is unavailable or stale."""
        with self.lock:
            start_time, blocklist, end_time = time.time(), self.gateway.get_json("/v1/blocklist"), time.time()
            allowlist, policy = list(self.allowlist), dict(self.policy)
        if not blocklist or blocklist["stale"]:
            return None
        while blocklist["epoch"] not in results:
            time.sleep(0.05)
        keys = ("last_epoch", "action", "min_members", "min_packets", "kinds", "vectors", "services")
        actual = {entry["prefix"]: {key: sorted(entry[key]) if key in keys[4:] else entry[key] for key in keys} for entry in blocklist["entries"]}
        lag_seconds = 8 if self.is_faulty or end_time < self.recovery_time + 8 else 3
        for now in range(int(end_time), int(start_time) - lag_seconds - 1, -1):
            if actual == (expected := compute_blocklist(policy, allowlist, blocklist["epoch"], now)):
                break
        else:
            # Expiries may wait for 5 s after a suspension.
            if end_time > self.resumption_time + 6.5:
                expected = compute_blocklist(policy, allowlist, blocklist["epoch"], end_time)
                differences = [(prefix, actual.get(prefix), expected.get(prefix)) for prefix in actual | expected if actual.get(prefix) != expected.get(prefix)]
                report_error(f"{self.name} after {self.faults[-2:]}: blocklist of {blocklist['epoch']}: {len(differences)} differences: {differences[:2]}")
        counts["blocklist checks"] += 1
        counts.update(f"checked entries {entry['action']} IPv{parse_network(prefix).version}" for prefix, entry in actual.items())
        return actual

    def check_history(self):
        address = create_address(self.generator.choice([self.generator.randrange(200), self.generator.randrange(3000, 3000 + 9 * len(results))]))
        prefix = str(ipaddress.ip_network((address, self.generator.choice([64, 48] if ":" in address else [32, 24])), strict=False))
        history, explanation = self.gateway.get_json(f"/v1/history/{prefix}"), self.gateway.get_json(f"/v1/explain/{prefix}")
        for answer in filter(None, [history, explanation and explanation["history"]]):
            if answer["searched"]:
                first_epoch, end_epoch = parse_epoch(answer["searched"]["start"]), parse_epoch(answer["searched"]["end"])
                missing = {epoch for period in answer.get("missing", []) for epoch in range(parse_epoch(period["start"]), parse_epoch(period["end"]))}
                while end_epoch - 1 not in results:
                    time.sleep(0.05)
                releases = [(epoch, source) for epoch in range(first_epoch, end_epoch) if epoch not in missing
                            for source in results.get(epoch, {}).get("sources", []) if prefix in [source["prefix"], *source["hosts"]]]
                expected = (releases[0][0], releases[-1][0], len(releases), merge_evidence([source for _, source in releases])) if releases else None
                total = answer["total"]
                if (total and (total["first_epoch"], total["last_epoch"], total["epoch_count"], merge_evidence([total["evidence"]]))) != expected:
                    report_error(f"{self.name} after {self.faults[-2:]}: history of {prefix}: {total}, expected {expected}; missing {answer.get('missing')}")
                counts["history checks"] += 1
        newest_epoch = max(epoch for epoch, result in results.copy().items() if result["status"] == "published")
        retained_epoch = max(newest_epoch - self.policy["retention"] // EPOCH_SECONDS + 10, newest_epoch - int(os.environ.get("RETENTION", "3600")) // EPOCH_SECONDS + 10, min(results) + 10)
        is_complete = history and history["searched"] and parse_epoch(history["searched"]["end"]) > newest_epoch - 3 and parse_epoch(history["searched"]["start"]) <= retained_epoch
        is_complete = is_complete and all(parse_epoch(period["end"]) <= retained_epoch for period in history.get("missing", []))
        self.compare_sets("history coverage", {"complete"} if is_complete or time.time() > (newest_epoch + 4) * EPOCH_SECONDS else set(), {"complete"})
        if explanation and not self.is_faulty and time.time() > self.recovery_time + 10 and explanation["history"]["searched"]:
            end_epoch = parse_epoch(explanation["history"]["searched"]["end"])
            epochs = range(end_epoch - explanation["searched_epoch_count"] + 15, end_epoch)
            expected = [(epoch, results[epoch]["hash"]) for epoch in epochs for source in results.get(epoch, {}).get("sources", [])
                        if parse_network(source["prefix"]).overlaps(parse_network(prefix))]
            if [(release["epoch"], release["hash"]) for release in explanation["releases"] if release["epoch"] in epochs] != expected:
                report_error(f"{self.name} after {self.faults[-2:]}: explain of {prefix} differs")
            counts["explain checks"] += 1

    def compare_sets(self, consumer, actual, expected):
        now, previous = time.time(), self.differences.get(consumer, {})
        current = self.differences[consumer] = {} if self.is_faulty else {item: previous.get(item, now) for item in actual ^ expected}
        lasting = [item for item, since in current.items() if now - max(since, self.recovery_time) > MAX_LAG_SECONDS.get(consumer, MAX_LAG_SECONDS["default"])]
        if lasting:
            report_error(f"{self.name} after {self.faults[-2:]}: {consumer} has {len(lasting)} lasting differences: {[('extra' if item in actual else 'missing', item) for item in lasting[:4]]}")
            current.update(dict.fromkeys(lasting, float("inf")))
        counts[f"{consumer} comparisons"] += not self.is_faulty
        counts[f"{consumer} comparisons without a difference"] += not self.is_faulty and not current

    def check_consumers(self, stop_event):
        while not stop_event.wait(1):
            self.bouncer.start_if_exited()
            entries = self.check_blocklist()
            self.check_history()
            is_published = results[max(results)]["status"] == "published" and time.time() < (max(results) + 4) * EPOCH_SECONDS
            self.compare_sets("availability", {"list"} if entries is not None or not is_published else set(), {"list"})
            if entries is None:
                self.differences = {name: value for name, value in self.differences.items() if name in ("availability", "history coverage")}
                continue
            blocked = {prefix for prefix, entry in entries.items() if entry["action"] == "block"}
            limits = {(prefix, label) for prefix, entry in entries.items() for vector in entry["vectors"] for label in RULE_LABELS.get(vector, [])}
            for name, consumer in [("stream", self.stream), ("webhook", self.webhook)]:
                self.compare_sets(name, set(consumer.rules.copy().items()), {(prefix, format_rule(entry)) for prefix, entry in entries.items()})
                self.compare_sets(f"{name} floods", set(consumer.floods), compute_flood_events(max(results))[0])
                while consumer.errors:
                    report_error(f"{self.name} after {self.faults[-2:]}: {name}: {consumer.errors.pop()}")
            elements = {(prefix, name[:-3].removeprefix("reflectors_")) for name, prefix in read_nftables_sets(*self.nft, "-j", "list", "table", "inet", "sodalis")}
            self.compare_sets("nftables", elements, limits | {(prefix, "blocked") for prefix in blocked})
            self.compare_sets("bird", self.bird.read_routes(), limits | {(prefix, label) for prefix in blocked for label in ("blackhole", "discard")})
            self.compare_sets("text", {line for line in (self.output_directory / "text").read_text().splitlines() if line[0] != "#"}, blocked)
            # The bouncer bans only the first address of a range.
            bans, expected = set(self.bouncer.read_bans()), {prefix.split("/")[0] + "/32" for prefix in blocked if ":" not in prefix}
            # After a restart on a full disk, a withdrawn ban lasts until its expiry.
            self.compare_sets("bouncer", bans & expected if time.time() < self.disk_loss_time + self.policy["expiry_seconds"] else bans, expected)

    def check_completeness(self):
        """Without a loss, the log has an event for every flood and every one-time source."""
        events, last_epoch = self.gateway.get_lines("/v1/events"), max(results) - 5
        log_message(f"{self.name}: {self.stream.event_count} streamed events, {self.stream.reset_count} resets, {len(set(self.stream.jumps))} id jumps; "
                    f"webhook: {self.webhook.event_count} events, {self.webhook.reset_count} resets; {self.bouncer.start_count} bouncer starts; has_loss={self.has_loss}")
        if self.has_loss or self.policy["retention"] < DURATION + 200:
            return
        # The move to the small disk counts as a loss, which resets the webhook once.
        if self.stream.jumps or self.stream.reset_count or self.webhook.reset_count > 1:
            report_error(f"{self.name}: ids jumped or a consumer was reset without a loss: {self.faults}")
        first_epoch = min(results) + 20
        actual = {(event["epoch"], event["type"], event["vector"]) for event in events if "vector" in event}
        if differences := {item for item in actual ^ set(compute_flood_events(last_epoch)[1]) if first_epoch < item[0] <= last_epoch}:
            report_error(f"{self.name}: flood events differ: {sorted(differences)}")
        for epoch in range(first_epoch, last_epoch):
            expected = compute_blocklist(self.policy, ["45.1.0.0/16", "2c08::/23"], epoch, (epoch + 0.5) * EPOCH_SECONDS + self.policy["expiry_seconds"])
            own = {host for source in results[epoch].get("sources", []) for host in source["hosts"] if host.startswith("45.200.")}
            for consumer in (self.stream, self.webhook):
                if missing := (set(expected) - consumer.listed_prefixes) | (own - consumer.own_prefixes):
                    report_error(f"{self.name}: no event for {missing} of epoch {epoch}")
            counts["sources checked for an event"] += len(expected) + len(own)


def pause_groups(cluster, deadline):
    generator = random.Random(SEED)
    while time.time() + 100 < deadline and not IS_CONTROL:
        time.sleep(generator.uniform(60, 140))
        groups, seconds = generator.choice(["a", "b", "ac", "abc"]), generator.choice([5, 25])
        log_message(f"pausing the groups {groups} for {seconds} s")
        for signal_number, delay in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
            for node in cluster.aggregators:
                if node["group"] in groups:
                    os.kill(node["pid"], signal_number)
            time.sleep(delay)
        counts["fault group pause"] += 1


def start_thread(function, *arguments):
    def run_function():
        try:
            function(*arguments)
        except Exception:  # noqa: BLE001
            report_error(f"the checker failed: {traceback.format_exc()[-650:]}")

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def check_gateways():
    enter_namespaces()
    settings, options = SMALL_LAYOUT + "[detection]\nflood_baseline_seconds = 0\n", ["--retention", os.environ.get("RETENTION", "3600") + "s"]
    with start_cluster(STEADY_COUNT + len(POLICIES), EPOCH_SECONDS, settings, options) as cluster, contextlib.ExitStack() as stack:
        stop_event = threading.Event()
        stack.callback(stop_event.set)
        start_thread(follow_results, cluster, stop_event)
        subjects = [Subject(cluster, gateway, policy, stack) for gateway, policy in zip(cluster.gateways[STEADY_COUNT:], POLICIES)]
        start_thread(send_traffic, cluster, stop_event)
        time.sleep(10)
        log_message(f"the cluster is in {cluster.directory}")
        deadline = time.time() + DURATION
        for subject in subjects:
            start_thread(subject.check_consumers, stop_event)
        for thread in [start_thread(subject.inject_faults, deadline) for subject in subjects] + [start_thread(pause_groups, cluster, deadline)]:
            thread.join()
        time.sleep(10)
        stop_event.set()
        for subject in subjects:
            subject.check_completeness()
            if "LOG_DIRECTORY" in os.environ:
                shutil.copy(subject.gateway.log_path, Path(os.environ["LOG_DIRECTORY"]) / f"{SEED}-{subject.name}.log")
        (cluster.directory / "results").write_text("".join(json.dumps(results[epoch]) + "\n" for epoch in sorted(results)))
        if subprocess.run([BINARY, "verify", cluster.directory / "results", "--consortium", cluster.directory / "cluster/consortium.toml"], check=False).returncode:
            raise SetupError("the results of the model do not verify")
        counts.update(f"epochs {result['status']}" for result in results.values())
        print(*(f"{name}: {count}" for name, count in sorted(counts.items())), sep="\n")
        return f"{len(errors)} errors" if errors else None


run_scenario(check_gateways)
