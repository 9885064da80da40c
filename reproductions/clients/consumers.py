"""The consumers of a gateway: an event stream reader, a webhook receiver, nftables, BIRD and a bouncer."""

import contextlib
import http.client
import http.server
import ipaddress
import json
import re
import subprocess
import threading
import time

BOUNCER_CONFIG = """mode: nftables
pid_dir: {directory}
update_frequency: {interval}s
daemonize: false
log_mode: stdout
api_url: http://{address}/
api_key: unused-in-a-test-cluster
nftables:
  ipv4: {{enabled: true, table: crowdsec_{name}, chain: crowdsec-chain}}
  ipv6: {{enabled: true, table: crowdsec6_{name}, chain: crowdsec6-chain}}
prometheus: {{enabled: false}}
"""


def run_command(*arguments):
    return subprocess.run(list(map(str, arguments)), capture_output=True, text=True, check=False).stdout


def format_rule(entry):
    return entry["action"], tuple(sorted(entry["vectors"])) if entry["action"] == "rate_limit" else ()


class EventState:
    """Applies events as docs/reference/events.md prescribes, and records violated invariants."""

    def __init__(self):
        self.rules, self.floods, self.last_id, self.last_time = {}, set(), 0, ""
        self.listed_prefixes, self.own_prefixes, self.errors, self.jumps = set(), set(), [], []
        self.event_count = self.reset_count = 0
        self.identities = {}

    def discard_state(self):
        self.rules, self.floods, self.last_id = {}, set(), 0
        self.reset_count += 1

    def apply_event(self, event):
        kind, subject = event["type"], event.get("prefix") or event.get("vector")
        if self.identities.setdefault(event["id"], (kind, subject, event["time"])) != (kind, subject, event["time"]):
            self.errors.append(f"id is reused: {event}, before: {self.identities[event['id']]}")
        if event["id"] <= self.last_id:
            return
        if self.last_id and event["id"] > self.last_id + 100_000:
            self.jumps.append(event["id"])
        self.last_id, self.event_count = event["id"], self.event_count + 1
        if kind == "source_listed":
            if subject in self.rules:
                self.errors.append(f"second source_listed: {event}")
            self.listed_prefixes.add(subject)
        if kind in ("source_listed", "source_changed"):
            self.rules[subject] = format_rule(event)
        elif kind == "source_expired":
            self.rules.pop(subject, None)
        elif kind == "flood_started":
            if subject in self.floods:
                self.errors.append(f"second flood_started: {event}")
            self.floods.add(subject)
        elif kind == "flood_ended":
            self.floods.discard(subject)
        elif kind == "own_source_listed":
            self.own_prefixes.add(subject)


class StreamConsumer(EventState):
    def __init__(self, gateway):
        super().__init__()
        self.address, self.is_paused = gateway.description["http_addr"], False
        threading.Thread(target=self.follow_stream, daemon=True).start()

    def follow_stream(self):
        while True:
            time.sleep(0.2)
            if not self.is_paused:
                connection = http.client.HTTPConnection(self.address, timeout=20)
                with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                    self.read_response(connection)

    def read_response(self, connection):
        connection.request("GET", "/v1/events/stream", headers={"Last-Event-ID": str(self.last_id)} if self.last_id else {})
        response = connection.getresponse()
        if response.status == 410:
            self.discard_state()
        while response.status == 200 and (line := response.readline()).endswith(b"\n") and not self.is_paused:
            if line.startswith(b"data: "):
                self.apply_event(json.loads(line[6:]))


class WebhookConsumer(EventState):
    """mode is "accept", "refuse", or "lose", which applies a request and closes without a response."""

    def __init__(self):
        super().__init__()
        self.mode, self.seconds_per_event, self.requests = "accept", 0, []
        consumer, lock = self, threading.Lock()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                mode, body = consumer.mode, self.rfile.read(int(self.headers["Content-Length"]))
                with lock, contextlib.suppress(OSError, json.JSONDecodeError):
                    if mode != "refuse":
                        consumer.apply_request(json.loads(body))
                    if mode != "lose":
                        self.send_response(200 if mode == "accept" else 503)
                        self.send_header("Content-Length", "0")
                        self.end_headers()

            def log_message(self, *arguments):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}/events"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def apply_request(self, request):
        self.requests.append((time.time(), request["compacted"], len(request["events"])))
        if request["compacted"]:
            self.discard_state()
        for event in request["events"]:
            self.apply_event(event)
        time.sleep(self.seconds_per_event * len(request["events"]))


def read_nftables_sets(*command):
    """Returns the remaining seconds of each (set name, prefix) in the JSON that command prints."""
    output = run_command(*command)
    try:
        return parse_nftables_sets(output)
    except (ValueError, TypeError, KeyError) as error:
        print(f"repeating a listing of nftables after {error!r}: {output[-200:]}")
        return parse_nftables_sets(run_command(*command))


def parse_nftables_sets(output):
    elements = {}
    for item in json.loads(output or '{"nftables": []}')["nftables"]:
        for element in item.get("set", {}).get("elem", []):
            value = element["elem"]["val"]
            prefix = value if isinstance(value, str) else f"{value['prefix']['addr']}/{value['prefix']['len']}"
            elements[item["set"]["name"], str(ipaddress.ip_network(prefix))] = element["elem"].get("expires", 0)
    return elements


class Bouncer:
    def __init__(self, cluster, gateway, interval=1):
        self.cluster, self.name, self.process, self.start_count = cluster, gateway.name, None, 0
        self.config_path = cluster.directory / f"bouncer-{gateway.name}.yaml"
        self.config_path.write_text(BOUNCER_CONFIG.format(
            directory=cluster.directory, address=gateway.description["http_addr"], name=self.name, interval=interval))
        self.start_if_exited()

    def start_if_exited(self):
        if self.process is None or self.process.poll() is not None:
            with self.config_path.with_suffix(".log").open("a") as log_file:
                self.process = subprocess.Popen(["crowdsec-firewall-bouncer", "-c", self.config_path], stdout=log_file, stderr=log_file)
            self.cluster.children.append(self.process)
            self.start_count += 1

    def read_bans(self):
        """Returns the remaining seconds of each IPv4 ban."""
        elements = read_nftables_sets("nft", "-j", "list", "table", "ip", f"crowdsec_{self.name}")
        return {prefix: seconds for (_, prefix), seconds in elements.items()}


class Bird:
    def __init__(self, cluster, name, output_directory):
        self.socket_path, config_path = cluster.directory / f"bird-{name}.ctl", cluster.directory / f"bird-{name}.conf"
        for file_name in ("bird", "flowspec"):
            (output_directory / file_name).touch()
        config_path.write_text(f'router id 10.0.0.2;\nprotocol device {{}}\ninclude "{output_directory}/bird";\ninclude "{output_directory}/flowspec";\n')
        cluster.children.append(subprocess.Popen(["bird", "-f", "-c", config_path, "-s", self.socket_path]))

    def read_routes(self):
        """Returns the set of (prefix, "blackhole", "discard", a source port, "fragment" or "syn_ack")."""
        routes = set()
        for line in run_command("birdc", "-s", self.socket_path, "show", "route", "table", "all").splitlines():
            if match := re.match(r"flow[46] \{ src (\S+);(.*?)\}", line):
                port = re.search(r"sport (\d+)", match[2])
                label = f"port_{port[1]}" if port else "fragment" if "fragment" in match[2] else "syn_ack" if "tcp" in match[2] else "discard"
                routes.add((match[1], label))
            elif match := re.match(r"(\S+/\d+)\s+blackhole", line):
                routes.add((match[1], "blackhole"))
        return routes
