"""Restarts two gateways with random blocklist policies under IPv4 and IPv6 attacks, and compares every output with a model of the signed results.

The arguments are a seed and the duration in seconds. --control keeps the first policies. It needs nft and BIRD, and runs in its own network namespace.
"""

import collections
import csv
import json
import random
import signal
import sys
import threading
import time
from ipaddress import ip_network

from consumers import Bird, StreamConsumer, WebhookConsumer, format_rule, read_nftables_sets
from packets import TCP, UDP, send_ipfix
from testbed import (
    IS_CONTROL,
    SMALL_LAYOUT,
    enter_namespaces,
    run_scenario,
    start_cluster,
    wait_until,
)

ARGUMENTS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, DURATION_SECONDS = ARGUMENTS or (1, 120)
RANDOM = random.Random(SEED)
HOSTS = [f"45.{block}.{block % 3}.{host}" for block in range(1, 13) for host in (0, 7, 255)]
HOSTS += [f"2a00:{block:x}:{block % 2 * 0xffff:x}:{subnet:x}::1" for block in range(1, 9) for subnet in (0, 1, 0xffff)]
RULE_LABELS = {"dns": ["port_53"], "ntp": ["port_123"], "ssdp": ["port_1900"], "fragment": ["fragment", "port_0"]}
FLAG_NAMES = ("kinds", "vectors", "services")
COUNTS = collections.Counter()


def create_records(gateway, host, behavior):
    used, unused = (next(ip_network(prefix) for prefix in gateway.description[key] if (":" in prefix) == (":" in host))
                    for key in ("address_space", "unused_space"))
    if isinstance(behavior, int):
        return [(host, str(unused[1 + index]), TCP, 40000, behavior, 2, 1, 40, 0) for index in range(6)]
    if behavior == "syn":
        return [(host, str(used[10]), TCP, 40000, 80, 2, 10**6, 40 * 10**6, 0)]
    source_port, offset = {"dns": (53, 0), "ntp": (123, 0), "ssdp": (1900, 0), "fragment": (0, 185)}[behavior]
    return [(host, str(used[10]), UDP, source_port, source_port and 40000, 0, 10**6, 1200 * 10**6, offset)]


def send_attacks(cluster):
    generator = random.Random(SEED)
    while not cluster.stop_event.is_set():
        cluster.wait_for_next_epoch()
        records = collections.defaultdict(list)
        for host in generator.sample(HOSTS, generator.choice([0, 3, 8, 15])):
            behavior = generator.choice([22, 23, 23, 23, "syn", "syn", "syn", "dns", "ntp", "fragment", "mixed"])
            for index in range(3 if behavior == "mixed" else generator.choice([2, 3, 3, 4, 5, 7])):
                records[index] += create_records(cluster.gateways[index], host, ["dns", "ntp", "ssdp"][index] if behavior == "mixed" else behavior)
        for index, gateway_records in records.items():
            send_ipfix(cluster, cluster.gateways[index], gateway_records)


def merge_evidence(sources):
    return {**{name: max(source[name] for source in sources) for name in ("min_members", "min_packets")},
            **{name: sorted({flag for source in sources for flag in source[name]}) for name in FLAG_NAMES}}


def compute_sort_key(prefix):
    network = ip_network(prefix)
    return network.version, network.network_address, network.prefixlen


def retain_strongest(entries, max_count):
    ranking = sorted(entries, key=lambda it: (-it["min_members"], -it["last_epoch"], -it["min_packets"], compute_sort_key(it["prefix"])))
    return sorted(ranking[:max_count], key=lambda entry: compute_sort_key(entry["prefix"]))


def compute_entries(results, epoch, settings, allowlist):
    releases, entries = collections.defaultdict(list), []
    for number in range(epoch + 1 - settings["expiry_seconds"] // 2, epoch + 1):
        for source in results.get(number, {}).get("sources", []):
            for prefix in source["hosts"] + [source["prefix"]] * settings["include_prefixes"]:
                releases[prefix].append({**source, "epoch": number})
    for prefix in sorted(releases, key=compute_sort_key):
        epochs = [source["epoch"] for source in releases[prefix] if source["min_members"] >= settings["min_members"]]
        if epochs and not any(ip_network(other).overlaps(ip_network(prefix)) for other in [*allowlist, *(it["prefix"] for it in entries)]):
            evidence = merge_evidence(releases[prefix])
            is_unknown = not evidence["kinds"] or ("flood" in evidence["kinds"] and not evidence["vectors"])
            action = "rate_limit" if set(evidence["vectors"]) & set(RULE_LABELS) else "monitor" if is_unknown else "block"
            entries.append({"prefix": prefix, "action": action, "last_epoch": epochs[-1], **evidence})
    return retain_strongest(entries, settings["max_entries"])


def select_entries(entries, policy, supported_actions):
    return retain_strongest(
        [entry for entry in entries
         if entry["action"] in policy.get("actions", supported_actions) and entry["min_members"] >= policy.get("min_members", 0)
         and all(name not in policy or set(policy[name]) & set(entry[name]) for name in FLAG_NAMES)], policy.get("max_entries"))


def list_rules(entries, block_label):
    return {(entry["prefix"], label) for entry in entries for label in (
        [block_label] if entry["action"] == "block" else [label for vector in entry["vectors"] for label in RULE_LABELS.get(vector, [])])}


class Subject:
    """A gateway with its consumers. Only one can have the nftables table."""

    def __init__(self, cluster, gateway, has_nftables):
        self.gateway, self.directory, self.allowlist = gateway, cluster.directory / gateway.name, set()
        self.directory.mkdir()
        self.formats = {"bird": ["block"], "flowspec": ["block", "rate_limit"], "text": ["block"], "csv": ["block", "rate_limit", "monitor"],
                        "misp": ["block", "rate_limit", "monitor"], **({"nftables": ["block", "rate_limit"]} if has_nftables else {})}
        self.bird, self.stream, self.webhook, self.bans = Bird(cluster, gateway.name, self.directory), StreamConsumer(gateway), WebhookConsumer(), set()

    def restart_with_new_policy(self):
        self.settings = {name: RANDOM.choice(values) for name, values in {
            "enforce": [True, True, False], "include_prefixes": [True, False], "expiry_seconds": [6, 10, 20, 40],
            "max_entries": [3, 10, 50000, 50000], "min_members": [3, 3, 5]}.items()}
        lines, self.policies = ["[blocklist]", *(f"{name} = {json.dumps(value)}" for name, value in self.settings.items())], {}
        for name, actions in self.formats.items():
            choices = {"enforce": RANDOM.random() < 0.7, "max_entries": RANDOM.randint(1, 6), "min_members": 5, "actions": [RANDOM.choice(actions)],
                       "kinds": [RANDOM.choice(["scan", "flood"])], "vectors": RANDOM.sample(["syn", "dns", "ntp"], 2), "services": ["telnet"]}
            self.policies[name] = dict(RANDOM.sample(sorted(choices.items()), RANDOM.randint(0, 2)))
            reload_command = ["birdc", "-s", str(self.bird.socket_path), "configure"]
            command = {"nftables": ["nft", "-f", str(self.directory / name)], "bird": reload_command, "flowspec": reload_command}.get(name, [])
            policy = ", ".join(f"{key} = {json.dumps(value)}" for key, value in self.policies[name].items())
            lines += ["[[blocklist.outputs]]", f'format = "{name}"', f'path = "{self.directory / name}"', f"command = {json.dumps(command)}", f"policy = {{{policy}}}"]
        self.gateway.stop_process(RANDOM.choice([signal.SIGTERM, signal.SIGKILL]))
        self.gateway.write_config("\n".join([*lines, "[[webhooks]]", f'url = "{self.webhook.url}"']))
        time.sleep(RANDOM.choice([0.3, 0.3, 3, 8]))
        self.gateway.start_process()
        time.sleep(0.3)
        assert self.gateway.child.poll() is None, self.gateway.log_path.read_text()[-500:]
        self.gateway.wait_for_catch_up()
        COUNTS["restarts"] += 1

    def change_allowlist(self):
        if self.allowlist and RANDOM.random() < 0.5:
            status = self.gateway.send_request(f"/v1/allowlist/{self.allowlist.pop()}", "DELETE")[0]
        else:
            host = RANDOM.choice(HOSTS)
            prefix = str(ip_network((host, RANDOM.choice([128, 64, 56, 48] if ":" in host else [32, 25, 24])), strict=False))
            status = self.gateway.send_request("/v1/allowlist", "POST", {"prefix": prefix, "reason": "test"})[0]
            self.allowlist.add(prefix)
        assert status == 200, status

    def compare_outputs(self, results, blocklist):
        """Returns (name, expected, actual) for each output."""
        entries = compute_entries(results, blocklist["epoch"], self.settings, self.allowlist)
        selected = {name: select_entries(entries, self.policies[name], actions) for name, actions in self.formats.items()}
        is_enforced = {name: policy.get("enforce", self.settings["enforce"]) for name, policy in self.policies.items()}
        enforced = {name: selection if is_enforced[name] else [] for name, selection in selected.items()}
        changes = self.gateway.get_json("/v1/decisions/stream")
        self.bans = self.bans - {it["value"] for it in changes["deleted"]} | {it["value"] for it in changes["new"]}
        rules = {entry["prefix"]: format_rule(entry) for entry in entries}
        comparisons = [
            ("json", entries, [{"prefix": it["prefix"], "action": it["action"], "last_epoch": it["last_epoch"], **merge_evidence([it])} for it in blocklist["entries"]]),
            ("events", rules, dict(self.stream.rules)), ("webhook", rules, dict(self.webhook.rules)),
            ("bans", {it["prefix"].removesuffix("/32") for it in entries if it["action"] == "block" and self.settings["enforce"]}, self.bans),
            ("text", [it["prefix"] for it in enforced["text"]], [line for line in (self.directory / "text").read_text().splitlines() if line[0] != "#"]),
            ("csv", [(it["prefix"], it["action"]) for it in selected["csv"]], [tuple(row[:2]) for row in csv.reader((self.directory / "csv").read_text().splitlines()[1:])]),
            ("misp", [(it["prefix"].removesuffix("/32"), is_enforced["misp"] and it["action"] == "block") for it in selected["misp"]],
             [(it["value"], it["to_ids"]) for it in json.loads((self.directory / "misp").read_text())["Event"]["Attribute"]]),
            ("bird", list_rules(enforced["bird"], "blackhole") | list_rules(enforced["flowspec"], "discard"), self.bird.read_routes()),
        ]
        if "nftables" in self.formats:
            elements = read_nftables_sets("nft", "-j", "list", "table", "inet", "sodalis")
            comparisons.append(("nftables", list_rules(selected["nftables"], "blocked"), {(prefix, name[:-3].removeprefix("reflectors_")) for name, prefix in elements}))
        COUNTS["entries"] += len(entries)
        return comparisons

    def compare_history(self, results):
        host = RANDOM.choice(HOSTS)
        prefix = ip_network((host, RANDOM.choice([64, 64, 56, 48, 32, 16] if ":" in host else [32, 32, 25, 24, 16, 8])), strict=False)
        explanation = self.gateway.get_json(f"/v1/explain/{prefix}?epochs=5000")
        history = explanation["history"]
        sources = [{**source, "epoch": epoch} for epoch, result in sorted(results.items()) for source in result.get("sources", [])
                   if ip_network(source["prefix"]).overlaps(prefix)]
        hosts = collections.Counter(it for source in sources for it in source["hosts"] if ip_network(it).subnet_of(prefix))
        inside = [source for source in sources if ip_network(source["prefix"]).subnet_of(prefix) or set(source["hosts"]) & set(hosts)]
        total = history["total"]
        return [
            (f"history {prefix}", dict(hosts), {it["prefix"]: it["epoch_count"] for it in history["hosts"]}),
            (f"total {prefix}", (inside[0]["epoch"], inside[-1]["epoch"], merge_evidence(inside)) if inside else None,
             total and (total["first_epoch"], total["last_epoch"], merge_evidence([total["evidence"]]))),
            (f"releases {prefix}", [(it["epoch"], results[it["epoch"]]["hash"]) for it in sources if prefix.subnet_of(ip_network(it["prefix"]))],
             [(it["epoch"], it["hash"]) for it in explanation["releases"]]),
        ]


def check_policies():
    enter_namespaces()
    with start_cluster(member_count=12, settings=SMALL_LAYOUT + "[detection]\nflood_baseline_seconds = 0\n") as cluster:
        subjects, results, failures = [Subject(cluster, cluster.gateways[-1], True), Subject(cluster, cluster.gateways[-2], False)], {}, []
        threading.Thread(target=send_attacks, args=[cluster], daemon=True).start()
        for subject in subjects:
            subject.restart_with_new_policy()
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            subject = RANDOM.choice(subjects)
            if RANDOM.random() < 0.3 and not IS_CONTROL:
                subject.restart_with_new_policy()
            elif RANDOM.random() < 0.3:
                subject.change_allowlist()
            epoch = cluster.wait_for_next_epoch() - 1
            cluster.wait_for_result(epoch)
            while lines := cluster.gateways[0].get_lines(f"/v1/epochs?after={max(results, default=0)}"):
                results.update((result["epoch"], result) for result in lines)
            for subject in subjects:
                wait_until(lambda gateway=subject.gateway, epoch=epoch: gateway.get_json(f"/v1/epochs/{epoch}"), 30, "the result")
            time.sleep(0.4)
            for subject in subjects:
                blocklist = subject.gateway.get_json("/v1/blocklist")
                if not blocklist or blocklist["epoch"] != epoch:
                    COUNTS["skipped"] += 1
                    continue
                comparisons = subject.compare_outputs(results, blocklist) + subject.compare_history(results)
                if time.time() >= (epoch + 2) * cluster.epoch_seconds:
                    COUNTS["skipped"] += 1
                    continue
                COUNTS.update(["snapshots", *(f"IPv{ip_network(it['prefix']).version} {it['action']}" for it in blocklist["entries"])])
                for name, expected, actual in comparisons:
                    if expected != actual:
                        failures.append(name)
                        print(f"{epoch} {subject.gateway.name} {name}: {subject.settings} {subject.policies}\n  expected {expected}\n  actual   {actual}")
        failures += [error for subject in subjects for error in subject.stream.errors + subject.webhook.errors]
        print(dict(COUNTS), collections.Counter(result["status"] for result in results.values()))
        return failures or None


run_scenario(check_policies)
