"""A consumer that resumes with `since` gets no 410 after a start from an old or empty disk, and keeps an expired source forever.

--control resumes with `after` instead.
"""

import contextlib
import http.client
import json
import shutil
import threading
import time

from testbed import IS_CONTROL, apply_events, run_scenario, start_cluster, wait_until

EXPIRY_SECONDS, EARLY_SCANNER, LOST_SCANNER, LATE_SCANNER = 14, "45.1.1.7", "45.1.2.7", "45.1.3.7"


class Consumer:
    """Follows the stream, reconnects every 20 ms, and discards its state after a 410."""

    def __init__(self, gateway):
        self.gateway, self.prefixes, self.last_event, self.statuses = gateway, set(), None, []
        threading.Thread(target=self.follow_stream, daemon=True).start()

    def follow_stream(self):
        while True:
            connection = http.client.HTTPConnection(self.gateway.description["http_addr"], timeout=60)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                event = self.last_event
                query = "" if not event else f"?after={event['id']}" if IS_CONTROL else f"?since={event['time']}"
                connection.request("GET", f"/v1/events/stream{query}")
                response = connection.getresponse()
                self.statuses.append(response.status)
                if response.status == 410:
                    self.prefixes, self.last_event = set(), None
                while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                    if line.startswith(b"data: "):
                        self.last_event = json.loads(line[6:])
                        apply_events(self.prefixes, [self.last_event])
            time.sleep(0.02)


def check_consumers():
    with start_cluster(member_count=8) as cluster:
        gateways = dict(zip(["old disk", "empty disk"], cluster.gateways[-2:]))
        for gateway in gateways.values():
            gateway.restart_with_config(f"[blocklist]\nexpiry_seconds = {EXPIRY_SECONDS}")
        consumers = {name: Consumer(gateway) for name, gateway in gateways.items()}
        cluster.active_scanners.add(EARLY_SCANNER)
        wait_until(lambda: all(consumer.prefixes for consumer in consumers.values()), 30, "the first listing")
        gateway = gateways["old disk"]
        gateway.stop_process()
        shutil.copytree(gateway.data_directory, cluster.directory / "copy")
        gateway.start_process()
        cluster.release_scanners([LOST_SCANNER])
        wait_until(lambda: all(len(consumer.prefixes) == 2 for consumer in consumers.values()), 10, "the second listing")
        for name, gateway in gateways.items():
            gateway.stop_process()
            shutil.rmtree(gateway.data_directory)
            consumers[name].statuses.clear()
        shutil.copytree(cluster.directory / "copy", gateways["old disk"].data_directory)
        time.sleep(EXPIRY_SECONDS + 2)
        for gateway in gateways.values():
            gateway.start_process()
        cluster.release_scanners([LATE_SCANNER])
        time.sleep(4)
        failures = []
        for name, gateway in gateways.items():
            extra_prefixes = consumers[name].prefixes - set(wait_until(gateway.get_entries, 10, "the blocklist"))
            print(f"{name}: statuses {consumers[name].statuses}, consumer {sorted(consumers[name].prefixes)}, not in the blocklist {extra_prefixes}")
            if extra_prefixes or 410 not in consumers[name].statuses:
                failures.append(f"{name}: no 410, and {len(extra_prefixes)} expired sources stay")
        return "; ".join(failures)


run_scenario(check_consumers)
