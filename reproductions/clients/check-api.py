"""Compares the API's pages, filters, formats, history and explanations with a model of the results, across midnight UTC.

The groups' clocks are set to shortly before midnight with libfaketime. Gateways are killed, and one gets allowlist changes.
Responses are validated against /openapi.yaml. It needs the modules yaml and jsonschema. --control kills no gateway.
"""

import collections
import csv
import datetime
import io
import ipaddress
import json
import os
import random
import signal
import subprocess
import threading
import time
import urllib.parse
from pathlib import Path

import jsonschema
import yaml
from packets import send_ipfix
from testbed import BINARY, IS_CONTROL, SMALL_LAYOUT, apply_events, run_scenario, start_cluster

SECONDS, EXPIRY_SECONDS = int(os.environ.get("RUN_SECONDS", "200")), 30
OFFSET_SECONDS = (86400 - int(time.time()) % 86400 - SECONDS // 2) // 2 * 2
RANDOM = random.Random(int(os.environ.get("SEED", "1")))
SCANNERS = [f"45.{a}.{b}.{c}" for a in (1, 2, 255) for b in (0, 7, 255) for c in (0, 9, 200, 255)] + [f"2a0e:{a:x}:{b:x}:{c:x}::1" for a in (1, 0xFFFF) for b in (0, 0x100) for c in (0, 0xFFFF)]
FLOODERS = [f"45.{100 + index % 2}.{index * 16}.5" for index in range(8)]
COUNTS, FAILURES = collections.Counter(), collections.Counter()
parse_network = ipaddress.ip_network


def expect_equal(name, actual, expected, context=""):
    COUNTS[name] += 1
    if actual != expected:
        FAILURES[name] += 1
        if FAILURES[name] <= 3:
            print(f"DIFFERENCE {name} {context}\n  actual   {str(actual)[:700]}\n  expected {str(expected)[:700]}", flush=True)


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def has_overlap(first, second):
    first, second = parse_network(first), parse_network(second)
    return first.version == second.version and first.overlaps(second)


def is_inside(inner, outer):
    return has_overlap(inner, outer) and parse_network(inner).prefixlen >= parse_network(outer).prefixlen


def get_sort_key(prefix):
    return parse_network(prefix).version, parse_network(prefix)


def get_action(item):
    if set(item["vectors"]) - {"syn", "icmp", "udp", "gre", "ack_rst"}:
        return "rate_limit"
    return "monitor" if not item["kinds"] or ("flood" in item["kinds"] and not item["vectors"]) else "block"


def merge_evidence(sources):
    return {key: max(s[key] for s in sources) for key in ("min_members", "min_packets")} | {key: sorted({v for s in sources for v in s[key]}) for key in ("kinds", "vectors", "services")}


def send_load(cluster):
    generator = random.Random(2)
    while not cluster.stop_event.is_set():
        epoch = cluster.wait_for_next_epoch()
        records = collections.defaultdict(list)
        for source in SCANNERS:
            if generator.random() < 0.07:
                port, count = generator.choice([22, 23, 445]), generator.choice([6, 12])
                for gateway in generator.sample(cluster.gateways, generator.choice([3, 4, 7, 10])):
                    space = parse_network(gateway.description["unused_space"][-1 if ":" in source else 0])
                    records[gateway] += [(source, str(space[1 + index]), 6, 40000, port, 2, 1, 40, 0) for index in range(count)]
        if epoch % 25 < 3:
            for gateway in cluster.gateways:
                for index, source in enumerate(FLOODERS):
                    protocol, port, flags = (17, 123, 0) if (index + epoch // 25) % 3 else (6, 40000, 2)
                    records[gateway].append((source, str(gateway.address_space[9]), protocol, port, 80, flags, 900000, 900000 * 400, 0))
        for gateway, rows in records.items():
            send_ipfix(cluster, gateway, rows)


def draw_filter():
    choices = {"search": ["45", "45.1", "45.255.255", "45.1.7.9", "45.2.0.0/25", "2a0e", "2a0e:ffff", "2a0e:1:0:ffff::1", "0.0.0.0/0", "::/0", "::ffff:45.1.7.9"],
               "kind": ["scan", "flood"], "service": ["ssh", "telnet"], "vector": ["ntp", "syn"], "action": ["block", "rate_limit", "monitor"], "min_members": [0, 3, 4, 5, 10]}
    return {key: RANDOM.choice(values) for key, values in choices.items() if RANDOM.random() < 0.25}


def select_items(items, query):
    ranges = {"45": "45.0.0.0/8", "45.1": "45.1.0.0/16", "45.255.255": "45.255.255.0/24", "2a0e": "2a0e::/16", "2a0e:ffff": "2a0e:ffff::/32", "::ffff:45.1.7.9": "45.1.7.9"}
    return [item for item in items
            if ("search" not in query or has_overlap(item["prefix"], ranges.get(query["search"], query["search"])))
            and all(key not in query or query[key] in item[key + "s"] for key in ("kind", "service", "vector"))
            and query.get("action", get_action(item)) == get_action(item) and item["min_members"] >= query.get("min_members", 0)]


class Checker:
    def __init__(self, cluster):
        self.cluster, self.results, self.allowlist = cluster, {}, {}
        self.schema = yaml.safe_load(cluster.gateways[0].send_request("/openapi.yaml")[1])

    def get_validated(self, gateway, template, query=None, **parameters):
        document = gateway.get_json(template.format(**parameters) + "?" + urllib.parse.urlencode(query or {}))
        if document is not None:
            self.validate_document(template, document, self.schema["paths"][template]["get"]["responses"]["200"]["content"]["application/json"]["schema"])
        return document

    def validate_document(self, name, document, schema):
        validator = jsonschema.Draft202012Validator({**schema, "components": self.schema["components"]})
        expect_equal(f"schema {name}", [f"{list(error.path)}: {error.message[:200]}" for error in validator.iter_errors(document)], [])

    def read_results(self):
        for result in self.cluster.gateways[0].get_lines(f"/v1/epochs?after={max(self.results, default=0)}") or []:
            self.results[result["epoch"]] = result
            self.validate_document("Result", result, {"$ref": "#/components/schemas/Result"})

    def check_pages(self, gateway, template, field, items, **parameters):
        query = draw_filter()
        expected = select_items(items, query)
        page = {"order": RANDOM.choice(["address", "weight"]), "offset": RANDOM.choice([0, 0, 1, 5, 2**64 - 1]), "limit": RANDOM.choice([0, 1, 3, 1000])}
        ordered = sorted(expected, key=lambda item: (-item["min_members"], -item["min_packets"])) if page["order"] == "weight" else expected
        document = self.get_validated(gateway, template, query | page, **parameters)
        return document and (document[field], document["match_count"]), (ordered[page["offset"]:][:page["limit"]], len(expected)), query | page

    def check_sources(self, gateway):
        epoch = RANDOM.choice(sorted(self.results)[-15:])
        sources = self.results[epoch]["sources"]
        comparison = self.check_pages(gateway, "/v1/epochs/{epoch}/sources", "sources", sources, epoch=epoch)
        if comparison[0]:
            expect_equal("source page", *comparison)
        query = draw_filter()
        status, text, _ = gateway.send_request(f"/v1/epochs/{epoch}/sources.csv?{urllib.parse.urlencode(query)}")
        if status == 200:
            expected = [{"epoch": str(epoch), "prefix": s["prefix"], **{key: " ".join(s[key]) for key in ("hosts", "kinds", "vectors", "services")}, **{key: str(s[key]) for key in ("min_members", "min_packets")}} for s in select_items(sources, query)]
            expect_equal("sources.csv", list(csv.DictReader(io.StringIO(text))), expected, query)

    def check_blocklist(self, gateway):
        before = time.time() + OFFSET_SECONDS
        blocklist = self.get_validated(gateway, "/v1/blocklist")
        if not blocklist:
            return
        entries, query = blocklist["entries"], draw_filter()
        extra = {"enforce": RANDOM.choice(["true", "false"]), "max_entries": RANDOM.choice([1, 4, 1000])}
        comparisons = [("entry page", *self.check_pages(gateway, "/v1/blocklist/entries", "entries", entries))]
        for name, actions in (("csv", None), ("misp", None), ("text", ["block"]), ("bird", ["block"]), ("flowspec", ["block", "rate_limit"])):
            selected = [entry for entry in select_items(entries, query) if not actions or entry["action"] in actions]
            selected = sorted(sorted(selected, key=lambda e: (-e["min_members"], -e["last_epoch"], -e["min_packets"]))[:extra["max_entries"]], key=lambda e: get_sort_key(e["prefix"]))
            status, text, _ = gateway.send_request(f"/v1/blocklist?format={name}&{urllib.parse.urlencode(query | extra)}")
            if status != 200:
                continue
            if name == "csv":
                actual = [(row["prefix"], row["action"], row["enforce"], row["since"], row["expires"]) for row in csv.DictReader(io.StringIO(text))]
                expected = [(e["prefix"], e["action"], extra["enforce"], e["since"], e["expires"]) for e in selected]
            elif name == "misp":
                actual = [(str(parse_network(a["value"])), a["to_ids"], a["first_seen"], a["last_seen"]) for a in json.loads(text)["Event"]["Attribute"]]
                expected = [(e["prefix"], e["action"] == "block" and extra["enforce"] == "true", e["since"], format_time(e["last_epoch"] * 2 + 2)) for e in selected]
            else:
                actual = sorted({word for word in text.replace(";", " ").split() if word[0].isdigit() and "/" in word}, key=get_sort_key)
                expected = [e["prefix"] for e in selected]
            comparisons.append((name, actual, expected, query | extra))
        if gateway.get_json("/v1/blocklist") != blocklist:
            return
        for comparison in comparisons:
            expect_equal(*comparison)
        self.read_results()
        if blocklist["epoch"] in self.results and 1.15 < before % 2 < 1.8:
            releases = collections.defaultdict(list)
            for epoch, result in self.results.items():
                if before < epoch * 2 + 2 + EXPIRY_SECONDS and epoch <= blocklist["epoch"]:
                    for source in result["sources"]:
                        for host in source["hosts"]:
                            releases[host].append((epoch, source))
            allowed = list(self.allowlist) if gateway is self.cluster.gateways[-1] else []
            expected = {host: (rows[-1][0], merge_evidence([row[1] for row in rows])) for host, rows in releases.items() if not any(has_overlap(host, prefix) for prefix in allowed)}
            actual = {e["prefix"]: (e["last_epoch"], merge_evidence([e])) for e in entries}
            expect_equal("blocklist", {k: v for k, v in actual.items() if expected.get(k) != v}, {k: v for k, v in expected.items() if actual.get(k) != v}, (gateway.name, before))

    def check_history(self, gateway):
        address = RANDOM.choice(SCANNERS + FLOODERS)
        prefix = str(parse_network(f"{address}/{RANDOM.choice([16, 40, 48, 56, 64, 64] if ':' in address else [8, 16, 24, 25, 32, 32])}", strict=False))
        explanation = self.get_validated(gateway, "/v1/explain/{address}", {"epochs": 20}, address=prefix)
        history = self.get_validated(gateway, "/v1/history/{address}", address=prefix)
        self.read_results()
        if not history or not history["searched"] or history["searched"]["end"] > format_time(max(self.results) * 2 + 2):
            return
        expect_equal("history has no missing period", history.get("missing"), None, gateway.name)
        first_published = min(epoch for epoch, result in self.results.items() if result["status"] == "published")
        expect_equal("history covers the retention", history["searched"]["start"] <= format_time(max(first_published * 2, max(self.results) * 2 - 56 if gateway is self.cluster.gateways[-3] else 0)), True, (gateway.name, history["searched"]))
        days, hosts = collections.defaultdict(list), collections.Counter()
        for epoch, result in self.results.items():
            if history["searched"]["start"] <= format_time(epoch * 2) < history["searched"]["end"]:
                sources = [s for s in result["sources"] if any(is_inside(p, prefix) for p in [s["prefix"], *s["hosts"]])]
                hosts.update(host for source in sources for host in source["hosts"] if is_inside(host, prefix))
                if sources:
                    days[format_time(epoch * 2)[:10]].append((epoch, sources))
        is_exact = parse_network(prefix).prefixlen in ((48, 64) if ":" in prefix else (24, 32))
        expected = [(date, format_time(rows[0][0] * 2), format_time(rows[-1][0] * 2 + 2), is_exact and len(rows), merge_evidence([s for row in rows for s in row[1]])) for date, rows in days.items()]
        expect_equal(f"history of {len(days)} days", [(d["date"], d["first_seen"], d["last_seen"], is_exact and d["epoch_count"], merge_evidence([d["evidence"]])) for d in history["days"]], expected, (gateway.name, prefix))
        expect_equal("history hosts", {host["prefix"]: host["epoch_count"] for host in history["hosts"]}, dict(hosts), (gateway.name, prefix))
        if explanation and is_exact and explanation["searched_epoch_count"] == 20 and explanation["history"]["searched"] == history["searched"]:
            newest = max(self.results)
            expected = [epoch for epoch in range(newest - 17, newest - 2) if any(is_inside(prefix, s["prefix"]) for s in self.results.get(epoch, {"sources": []})["sources"])]
            expect_equal("explain releases", [r["epoch"] for r in explanation["releases"] if newest - 17 <= r["epoch"] < newest - 2], expected, (gateway.name, prefix))

    def change_allowlist(self):
        gateway, address = self.cluster.gateways[-1], RANDOM.choice(SCANNERS)
        prefix = str(parse_network(f"{address}/{RANDOM.choice([48, 64, 128] if ':' in address else [24, 25, 32])}", strict=False))
        if len(self.allowlist) > 3:
            prefix = RANDOM.choice(list(self.allowlist))
            status = gateway.send_request(f"/v1/allowlist/{prefix}", "DELETE")[0]
            if status == 200:
                del self.allowlist[prefix]
        else:
            request = {"prefix": prefix, "reason": f"audit {RANDOM.random()}", "expires_in_seconds": RANDOM.choice([None, 2**32 - 1])}
            status = gateway.send_request("/v1/allowlist", *RANDOM.choice([("POST", request), ("PATCH", [request])]))[0]
            if status == 200:
                self.allowlist[prefix] = request["reason"]
        COUNTS[f"allowlist change {status}"] += 1
        if not IS_CONTROL and RANDOM.random() < 0.4:
            restart_gateway(gateway)
            gateway.wait_for_catch_up()
        expect_equal("allowlist", {e["prefix"]: e["reason"] for e in self.get_validated(gateway, "/v1/allowlist")}, self.allowlist)

    def check_events(self, gateway):
        entries, events = gateway.get_entries(), gateway.get_lines("/v1/events")
        time.sleep(0.2)
        if entries is not None and events and events == gateway.get_lines("/v1/events") and entries == gateway.get_entries():
            expect_equal("events give the blocklist", apply_events(set(), events), set(entries), gateway.name)
            for event in events[-10:]:
                self.validate_document("Event", event, {"$ref": "#/components/schemas/Event"})
        self.get_validated(gateway, "/v1/status")
        self.get_validated(gateway, "/v1/submissions/{epoch}", epoch=max(self.results))
        self.get_validated(gateway, "/v1/decisions")
        self.get_validated(gateway, "/v1/decisions/stream")

    def send_extreme_parameters(self, gateway):
        templates = ["/v1/epochs?summary=true&limit=1&after={}", "/v1/epochs?summary=true&after={0}&limit={0}", "/v1/epochs/{}", "/v1/epochs/{}/sources", "/v1/submissions/{}", "/v1/events?after={}",
                     "/v1/events?since={}", "/v1/stream?summary=true&limit=1&after={}", "/v1/blocklist?max_entries={}", "/v1/explain/45.1.7.9?epochs={}"]
        for template in templates:
            for value in (0, 2**32, 253402207200, 2**63 - 1, 2**63, 2**64 - 2, 2**64 - 1, 2**64, -1):
                status, text, _ = gateway.send_request(template.format(value), timeout=0.5)
                if value >= 2**32 and "after=" in template and status == 200:
                    expect_equal("nothing follows a future position", text[:100], "", template.format(value))
                expect_equal("gateway survives", gateway.send_request("/healthz")[0] > 0, True, template.format(value))


def restart_gateway(gateway):
    gateway.stop_process(signal.SIGKILL)
    gateway.start_process()
    COUNTS["SIGKILL"] += 1


def check_api():
    library = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
    os.environ.update(LD_PRELOAD=library, FAKETIME=f"{OFFSET_SECONDS:+}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    with start_cluster(10, 2, SMALL_LAYOUT) as cluster:
        del os.environ["LD_PRELOAD"]
        for gateway in cluster.gateways:
            gateway.restart_with_config(f"[blocklist]\nenforce = true\nexpiry_seconds = {EXPIRY_SECONDS}", 'retention = "60s"' if gateway is cluster.gateways[-3] else "")
        threading.Thread(target=send_load, args=(cluster,), daemon=True).start()
        checker, deadline = Checker(cluster), time.monotonic() + SECONDS
        time.sleep(8)
        checker.read_results()
        while time.monotonic() < deadline:
            gateway = RANDOM.choice([cluster.gateways[0], *cluster.gateways[-3:]])
            for check in (checker.check_blocklist, checker.check_sources, checker.check_history, checker.check_history):
                check(gateway)
            if RANDOM.random() < 0.2:
                checker.check_events(gateway)
            if RANDOM.random() < 0.1:
                checker.change_allowlist()
            if RANDOM.random() < 0.03 and not IS_CONTROL:
                restart_gateway(RANDOM.choice(cluster.gateways[-3:-1]))
        subprocess.run([BINARY, "explain", "45.1.7.9", "--config", cluster.gateways[-3].config_path], check=False)
        checker.send_extreme_parameters(cluster.gateways[0])
        print(dict(COUNTS), collections.Counter(result["status"] for result in checker.results.values()))
        return dict(FAILURES)


run_scenario(check_api)
