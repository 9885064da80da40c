"""Until a gateway without its event log has caught up, it answers 410 and then 200 with no event, so a consumer unblocks every source.

--control keeps the event log.
"""

import shutil
import time

from testbed import IS_CONTROL, apply_events, run_scenario, start_cluster, wait_until

SCANNERS = [f"45.1.{index}.7" for index in range(5)]


def poll_events(gateway, prefixes, last_id):
    """Returns the statuses, and the state of a consumer that follows docs/reference/events.md."""
    status = wait_until(lambda: gateway.send_request(f"/v1/events?after={last_id}")[0], 10, "the API", interval=0.005)
    events = gateway.get_lines("/v1/events" if status == 410 else f"/v1/events?after={last_id}")
    return status, prefixes if events is None else apply_events(set() if status == 410 else set(prefixes), events)


def check_consumers():
    with start_cluster(member_count=7) as cluster:
        cluster.release_scanners(SCANNERS)
        time.sleep(1)
        first, second = cluster.gateways[-2:]
        events, failures = {gateway: gateway.get_lines("/v1/events") for gateway in (first, second)}, []

        def check_consumer(name, gateway):
            status, prefixes = poll_events(gateway, apply_events(set(), events[gateway]), events[gateway][-1]["id"])
            entries = gateway.get_entries()
            print(f"{name}: after=ID gets {status}; the consumer has {len(prefixes)} sources, the blocklist {entries and len(entries)}")
            if len(prefixes) < len(SCANNERS):
                failures.append(name)

        first.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(first.data_directory)
        first.start_process()
        check_consumer("empty disk, groups reachable", first)
        second.stop_process()
        if not IS_CONTROL:
            (second.data_directory / "events-v1.redb").unlink()
        with cluster.pause_aggregators():
            second.start_process()
            time.sleep(10)
            check_consumer("lost event log, 10 s into an outage", second)
        return failures and f"a complete read from the beginning gave an empty list: {failures}"


run_scenario(check_consumers)
