"""One damaged line in a backup's events.jsonl stops all events of a gateway that is restored from it."""

import time

from backup_cluster import IS_CONTROL, create_cluster, parse_json_lines, require_success, run_test


def run_scenario():
    with create_cluster() as (cluster, directory):
        cluster.start_all()
        time.sleep(4)
        path = directory / "backup/events.jsonl"
        require_success(cluster.run_backup("m01", path.parent))
        if not IS_CONTROL:
            with path.open("r+b") as file:
                file.seek(5)
                file.write(b"\0")
        print(require_success(cluster.run_backup("m01", path.parent)).stdout)
        saved_events = parse_json_lines(cluster.send_request("m01", "/v1/events")[1])[:3]
        cluster.stop_processes(["m01"])
        cluster.replace_data_directory("m01", path.parent)
        cluster.start_processes(["m01"])
        epoch = cluster.wait_for_published()["epoch"]
        time.sleep(12)
        events = parse_json_lines(cluster.send_request("m01", "/v1/events")[1])
        new_count = sum(event["epoch"] > epoch for event in events)
        return (not new_count or events[:3] != saved_events,
                f"{len(events)} events, {new_count} new; /healthz: {cluster.send_request('m01', '/healthz')}")


run_test(run_scenario)
