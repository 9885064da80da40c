"""Upgrades a consortium from 0.2.0, with its backup, and measures the health of restarted and late gateways."""

import shutil
import signal
import time

from backup_cluster import (
    BINARY,
    OLD_BINARY,
    create_cluster,
    parse_json_lines,
    require_success,
    run_test,
    wait_until,
)


def run_scenario():
    with create_cluster(binary=OLD_BINARY, member_count=7) as (cluster, directory):
        def read_events():
            return parse_json_lines(cluster.send_request("m01", "/v1/events")[1])

        def start_gateway(step, name):
            start_time = time.monotonic()
            cluster.start_processes([name])
            wait_until(lambda: cluster.send_request(name, "/healthz")[0] == 200, 30, "healthy gateway")
            print(f"{step}: healthy after {time.monotonic() - start_time:.1f} s")
            for _ in range(40):
                time.sleep(0.1)
                if (response := cluster.send_request(name, "/healthz"))[0] != 200:
                    errors.append((step, response))

        errors = []
        cluster.gateways.remove("m07")
        cluster.start_all()
        time.sleep(8)
        require_success(cluster.run_backup("m01", directory / "old", binary=OLD_BINARY))
        shutil.copytree(directory / "old", directory / "extended")
        old_events = read_events()
        cluster.stop_processes(cluster.nodes + cluster.gateways)
        cluster.binary = BINARY
        cluster.start_processes(cluster.nodes + cluster.gateways[1:])
        start_gateway("upgrade", "m01")
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            cluster.stop_processes(["m01"], signal_number)
            start_gateway(signal_number.name, "m01")
        events = read_events()
        if events[: len(old_events)] != old_events or events[-1]["id"] - events[0]["id"] != len(events) - 1:
            errors.append("the ids are not consecutive")
        start_gateway("first start of a member", "m07")
        print(require_success(cluster.run_backup("m01", directory / "extended")).stdout)
        if parse_json_lines((directory / "extended/events.jsonl").read_text())[: len(events)] != events:
            errors.append("the extended backup lacks events")
        cluster.stop_processes(["m01"])
        cluster.replace_data_directory("m01", directory / "old")
        start_gateway("restore of a backup of 0.2.0", "m01")
        if read_events()[:9] != old_events[:9]:
            errors.append("the events of the old backup are not restored")
        return bool(errors), errors


run_test(run_scenario)
