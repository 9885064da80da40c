"""Checks a history of mixed-load.py. Usage: history_check.py FILE [EXAMPLE_COUNT]"""

import collections
import pickle
import sys
from pathlib import Path

from traffic import format_prefix

CLOCK_TOLERANCE_SECONDS = 0.004


class Checker:
    def __init__(self, history, hosts, labels):
        self.entries, self.hosts, self.labels = collections.defaultdict(list), hosts, labels
        for entry in history:
            self.entries[entry["event"]].append(entry)
        self.setup, self.begin = self.entries["setup"][0], self.entries["begin"][0]
        self.end_time, self.seconds = history[-1]["time"], self.setup["epoch_seconds"]
        self.violations, self.counts = collections.defaultdict(list), collections.Counter()
        self.results, self.arrivals, self.losses = {}, {}, {}

    def get_close(self, epoch):
        return (epoch + 1) * self.seconds

    def list_faults(self, start, stop, prefix=""):
        return [
            fault
            for fault in self.entries["fault"]
            if fault["process"].startswith(prefix)
            and fault["time"] <= stop
            and (fault["healthy"] or self.end_time) >= start
        ]

    def has_outage(self, start, stop):
        return any(
            len(self.list_faults(*[max(start, f["time"])] * 2, group)) > self.setup["voter_count"] // 2
            for group in "abc"
            for f in self.list_faults(start, stop, group)
        )

    def report_violation(self, title, epoch, text, prefix="", before=None, after=3):
        close = self.get_close(epoch)
        selected = self.list_faults(close - (before or 2 * self.seconds), close + after, prefix)
        context = "; ".join(
            f"{f['process']} {f['kind']}({f['detail']}) {f['time'] - close:+.2f}.."
            f"{(f['repair'] or close) - close:+.2f}/{(f['healthy'] or close) - close:+.1f}"
            for f in selected
        )
        self.violations[title].append(f"{epoch} {text} | {context}")

    def check_streams(self):
        previous = {}
        for entry in self.entries["result"]:
            value, name = entry["value"], entry["process"]
            epoch, old = value["epoch"], previous.get(name)
            first, close = self.results.setdefault(epoch, value), self.get_close(epoch)
            self.arrivals.setdefault(epoch, entry["time"])
            if any(first.get(k) != v for k, v in value.items() if k not in ("reason", "signatures")):
                self.report_violation("two results", epoch, name)
            if old and (epoch != old["epoch"] + 1 or value["previous_hash"] != old["hash"]):
                self.report_violation("stream order", epoch, f"{name} after {old['epoch']}", name)
            previous[name] = value
            own_faults = [f for f in self.list_faults(close, entry["time"]) if f["process"] == name]
            start = max([close] + [fault["repair"] or close for fault in own_faults])
            if entry["time"] - start > 30 and not self.has_outage(close, entry["time"]):
                self.report_violation("latency", epoch, f"{name} {entry['time'] - close:.0f} s")
        for end in self.entries["end"]:
            for name in self.begin["members"]:
                if self.get_close(previous[name]["epoch"]) < end["time"] - self.seconds - 5:
                    self.report_violation("stream stalled", previous[name]["epoch"], name, name)
        previous = {}
        for entry in self.entries["latest"]:
            name = entry["process"]
            if entry["epoch"] < previous.get(name, 0):
                self.report_violation("latest went back", entry["epoch"], name, name, after=30)
            previous[name] = entry["epoch"]
        previous = {}
        for entry in self.entries["events"]:
            name, epoch = entry["process"], int(entry["time"] // self.seconds)
            if entry["after"] and (entry["first"] != previous[name] or not entry["is_consecutive"]):
                self.report_violation("event changed", epoch, f"{previous[name]} {entry}", name)
            previous[name] = entry["last"]

    def check_submissions(self):
        seen = {}
        for entry in self.entries["submission"]:
            name, epoch, value = entry["process"], entry["epoch"], entry["value"]
            result, old = self.results.get(epoch), seen.get((name, epoch))
            age = entry["time"] - self.get_close(epoch)
            title = None
            if old and entry["status"] != 503 and (old["state"] != "pending" or old["inclusion"]):
                keys = ["state", "submission_id", *["inclusion"] * bool(old["inclusion"])]
                if any(value.get(key) != old[key] for key in keys):
                    title = f"record changed from {old['state']}/{old['inclusion']}"
            if old and entry["status"] == 200 and value["losses"] != old["losses"]:
                title = "losses changed"
            if entry["status"] == 200:
                seen[name, epoch] = value
                self.losses[name, epoch] = [loss["cause"] for loss in value["losses"]]
            if result and entry["status"] == 200:
                ids = dict(zip(result.get("contributors", []), result.get("submission_ids", []), strict=True))
                expected = "replaced" if name in ids else "excluded"
                expected = "included" if ids.get(name) == value["submission_id"] else expected
                expected = "epoch_failed" if result["status"] == "failed" else expected
                if value["inclusion"] not in (None, expected):
                    title = "wrong inclusion"
                if (value["state"], expected) in (("acknowledged", "excluded"), ("acknowledged", "replaced"), ("refused", "included")):
                    title = f"{value['state']} but {expected}"
            elif result and name in result.get("contributors", []) and "did not submit" in str(value):
                title = "contributor told that it did not submit"
            if title:
                text = f"{name} at {age:+.1f}: {value.get('state') or value}"
                self.report_violation(title, epoch, text, name, after=age)
        for (name, epoch), value in seen.items():
            self.counts[f"{value['state']}/{value['inclusion']}"] += 1
            self.counts.update("loss:" + cause for cause in self.losses[name, epoch])
            if not value["inclusion"] and self.arrivals.get(epoch, 1e18) < self.end_time - 40:
                self.report_violation("no inclusion", epoch, name, name, after=44)

    def check_members(self, epoch, result):
        close, contributors = self.get_close(epoch), result["contributors"]
        partial = result["partial_contributors"]
        if (result["status"] == "withheld") != (len(set(contributors) - set(partial)) < 5):
            self.report_violation("wrong status", epoch, result["status"])
        for member in self.begin["members"]:
            text = f"{member} {self.losses.get((member, epoch))}"
            if member in partial and not self.list_faults(close - self.seconds - 1, close + 3, member):
                self.report_violation("partial without a fault", epoch, text)
            own = self.list_faults(close - 2 * self.seconds, close + 3, member)
            is_excused = any(f["process"] == member for f in own) or self.has_outage(close - 9, close + 5)
            if member not in contributors and not is_excused:
                self.report_violation("healthy member left out", epoch, text)

    def check_results(self):
        certain, possible = (collections.defaultdict(collections.Counter) for _ in range(2))
        for entry in self.entries["sent"]:
            times = entry["start"] - CLOCK_TOLERANCE_SECONDS, entry["time"] + CLOCK_TOLERANCE_SECONDS
            epochs = {int(instant // self.seconds) for instant in times}
            for table in (possible, certain)[: 3 - len(epochs)]:
                for epoch in epochs:
                    for kind, source, count in entry["items"]:
                        table[epoch][kind, source, entry["member"]] += count
        window_count = -(-self.begin["window_seconds"] // self.seconds)

        def list_voters(table, epoch, members, gap_members):
            voters = collections.defaultdict(set)
            for key, count in table[epoch].items():
                kind, source, member = key
                if kind == "scan" and count < 5 and member not in gap_members:
                    count = sum(table[epoch - age][key] for age in range(window_count))
                if member in members and count >= (5 if kind == "scan" else 10):
                    voters[source].add(member)
            return {format_prefix(source) for source, names in voters.items() if len(names) >= 3}

        for epoch, result in sorted(self.results.items()):
            close = self.get_close(epoch)
            self.counts[f"{result['status']}:{result.get('reason', '')}"] += 1
            if result["status"] == "failed":
                if not self.has_outage(close - self.seconds - 5, self.arrivals[epoch]):
                    self.report_violation("failed epoch", epoch, result["reason"], after=20)
                continue
            self.check_members(epoch, result)
            hosts = set(self.hosts[epoch])
            allowed = required = set()
            partial, gaps = result["partial_contributors"], result["window_gap_contributors"]
            if result["status"] == "published":
                allowed = list_voters(possible, epoch, result["contributors"], ())
                required = list_voters(certain, epoch, set(result["contributors"]) - set(partial), gaps)
                if result["truncated"] or result["invalid_shards"]:
                    self.report_violation("unexpected mark", epoch, "")
            self.counts.update("required:" + self.labels[host][:5] for host in required)
            for title, wrong in (("false", hosts - allowed), ("missing", required - hosts)):
                by_member = collections.defaultdict(list)
                for label in sorted(self.labels.get(host, host) for host in wrong):
                    by_member[label[label.rfind("-m") + 1 :][:3]].append(label)
                for member, labels in by_member.items():
                    text = f"{labels[:6]} {self.losses.get((member, epoch))}"
                    self.report_violation(f"{title} {labels[0][:5]}", epoch, text, member, before=30)

    def check_processes(self):
        for fault in self.entries["fault"]:
            self.counts[f"fault:{fault['kind']}"] += 1
            end_time = fault["healthy"] or self.end_time
            # A gateway and its collector are unhealthy while the other one is down.
            related = self.list_faults(fault["time"], end_time, fault["process"][:3])
            repair_time = max(other["repair"] or end_time for other in related)
            if end_time - repair_time > 12 and not self.has_outage(fault["time"], end_time):
                epoch = int(fault["repair"] // self.seconds)
                self.report_violation("slow recovery", epoch, fault["process"], fault["process"][0])
        for event in ("exit", "stop_timeout", "panic", "alarms", "events_error"):
            for entry in self.entries[event]:
                epoch = int(entry["time"] // self.seconds)
                self.report_violation(event, epoch, str(entry), entry["process"])
        for end in self.entries["end"]:
            for name, answer in end["unhealthy"].items():
                self.report_violation("unhealthy", int(end["time"] // self.seconds), f"{name} {answer}")


def check_history(history, hosts, labels, example_count=5):
    """Prints the violations, and returns their number."""
    checker = Checker(history, hosts, labels)
    checker.check_streams()
    checker.check_submissions()
    checker.check_results()
    checker.check_processes()
    for title, texts in sorted(checker.violations.items()):
        print(f"## {title}: {len(texts)}", *(text[:700] for text in texts[:example_count]), sep="\n   ")
    latencies = sorted(time - checker.get_close(epoch) for epoch, time in checker.arrivals.items())
    print(f"{len(checker.entries['fault'])} faults, {len(latencies)} epochs,", end=" ")
    print(f"latency p50 {latencies[len(latencies) // 2]:.2f} s, max {latencies[-1]:.2f} s")
    print(dict(sorted(checker.counts.items())))
    for name in ("a1", "m01", "m01-c1"):
        samples = [entry["usage"] for entry in checker.entries["usage"] if entry["process"] == name]
        print(name, "(MiB, descriptors, disk MiB):", *samples[:: max(1, len(samples) // 10)])
    return sum(map(len, checker.violations.values()))


if __name__ == "__main__":
    content = pickle.loads(Path(sys.argv[1]).read_bytes())
    sys.exit(int(check_history(*content, *map(int, sys.argv[2:])) > 0))
