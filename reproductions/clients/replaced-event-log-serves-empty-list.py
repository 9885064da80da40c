"""A gateway that finds `events-v1.redb` corrupt while it runs serves an empty log with 200 until its blocklist next changes.

A consumer that reads from the beginning after its 410 then unblocks every source. The restart only empties the
database's cache of 8 MiB. --control damages the file while the gateway is stopped.
"""

import os
import time

from testbed import IS_CONTROL, SetupError, apply_events, run_scenario, start_cluster

SCANNERS = [f"45.{1 + index // 200}.{index % 200}.7" for index in range(2000)]


def check_events():
    with start_cluster(member_count=7, epoch_seconds=10) as cluster:
        gateway = cluster.gateways[-1]
        cluster.wait_for_result(cluster.release_scanners(SCANNERS)["epoch"] + 1)
        time.sleep(0.5)
        last_id = gateway.get_lines("/v1/events")[-1]["id"]
        gateway.stop_process()
        if not IS_CONTROL:
            gateway.start_process()
            gateway.wait_for_catch_up()
            time.sleep(1)
        os.truncate(gateway.data_directory / "events-v1.redb", 8192)
        if IS_CONTROL:
            gateway.start_process()
            gateway.wait_for_catch_up()
        wrong_times, deadline = [], time.monotonic() + 15
        while time.monotonic() < deadline:
            events, entries = gateway.get_lines("/v1/events"), gateway.get_entries()
            if events is not None and entries and apply_events(set(), events) != set(entries):
                if not wrong_times:
                    print(f"{len(events)} events for {len(entries)} entries; after={last_id} answers", gateway.send_request(f"/v1/events?after={last_id}")[0])
                wrong_times.append(time.monotonic())
            time.sleep(0.1)
        if not (gateway.data_directory / "events-v1.redb.corrupt").exists():
            raise SetupError("the damage was not noticed")
        if wrong_times:
            return f"for {wrong_times[-1] - wrong_times[0]:.1f} s, /v1/events answered 200 without the listed sources"


run_scenario(check_events)
