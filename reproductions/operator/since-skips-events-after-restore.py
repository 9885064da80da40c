"""`/v1/events?since=TIME` answers 410 for lost events. After the next backup and restore it answers 200, and skips them.

--retention removes the events by a retention pass between two backups, instead of by a first restore.
--control restarts the gateway in place of the last restore.
"""

import json
import sys

from consortium_harness import IS_CONTROL, SetupError, log, run_scenario, wait_until
from restore_steps import restore_directory

USES_RETENTION = "--retention" in sys.argv


def run_restores(consortium):
    consortium.found_consortium(gateway_extras={"m1": 'retention = "1m"\nblocklist.expiry_seconds = 30' if USES_RETENTION else ""})
    consortium.wait_for_publication()
    gateway = consortium.gateways["m1"]

    def read_events(query=""):
        status, body = wait_until(lambda: (it := gateway.send_request(f"/v1/events{query}"))[0] in (200, 410) and it, 20, "event feed")
        return status, [json.loads(line) for line in body.splitlines() if status == 200]

    def release_source(source):
        consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, 0.4)
        for member in ("m2", "m3", "m4"):
            consortium.send_probes(member, source, 12)
        wait_until(lambda: source in str(read_events()), 20, f"event for {source}")

    def back_up_gateway():
        consortium.run_command("m1", "backup", "--config", gateway.config_path, "--output", "backup")

    def restart_gateway(is_restored):
        gateway.stop_process()
        if is_restored:
            restore_directory(gateway)
        gateway.start_process()
        consortium.wait_for_publication()

    def apply_events(prefixes, events):
        for event in events:
            (prefixes.discard if event["type"] == "source_expired" else prefixes.add)(event["prefix"])
        return prefixes

    release_source("45.1.1.7")
    back_up_gateway()
    release_source("45.2.2.7")
    events = read_events()[1]
    prefixes, query = apply_events(set(), events), f"?since={events[-1]['time']}"
    if USES_RETENTION:
        wait_until(lambda: release_source("45.1.1.7") or "source_expired" in str(read_events()), 60, "expiry")
        release_source("45.3.3.7")
        wait_until(lambda: release_source("45.1.1.7") or "45.2.2.7" not in str(read_events()), 150, "retention pass")
    else:
        gateway.config_path.write_text('detection.allowlist = ["45.2.2.7/32"]\n' + gateway.config_path.read_text())
        restart_gateway(True)
    release_source("45.4.4.7")
    if (status := read_events(query)[0]) != 410:
        raise SetupError(f"{query} answers {status} before the second backup, expected 410")
    back_up_gateway()
    restart_gateway(not IS_CONTROL)
    status, events = read_events(query)
    log(query, status, [(it["id"], it["type"], it["prefix"]) for it in events])
    if status == 410:
        return False, "since still answers 410"
    extra_prefixes = apply_events(prefixes, events) - {it["prefix"] for it in gateway.get_json("/v1/blocklist")["entries"]}
    return True, f"since answered 410, and answers 200 after the restore; the consumer keeps {extra_prefixes}, which the blocklist lacks"


run_scenario(run_restores)
