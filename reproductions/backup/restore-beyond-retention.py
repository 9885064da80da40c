"""Groups that are restored with a ledger that ends before the retention of the others sign published epochs again.

GROUP_COUNT is the number of restored groups. With EMPTY=1 they start with empty disks. The control deletes no result.
"""

import os
import signal
import time

from backup_cluster import IS_CONTROL, create_cluster, parse_json_lines, require_success, run_test

GROUP_COUNT = int(os.environ.get("GROUP_COUNT", "2"))


def run_scenario():
    with create_cluster() as (cluster, directory):
        start_time = time.monotonic()
        cluster.start_all()
        backup_directory = None if os.environ.get("EMPTY") else directory / "backup"
        require_success(cluster.run_backup("a1", directory / "backup"))
        time.sleep(72 - (time.monotonic() - start_time))
        # A process deletes expired results at its start, and then once a minute.
        for name in cluster.gateways if GROUP_COUNT == 3 else cluster.nodes[3 * GROUP_COUNT :]:
            if not IS_CONTROL:
                cluster.add_settings(name, 'retention = "1m"' + "\nblocklist.expiry_seconds = 30" * (name in cluster.gateways))
            cluster.stop_processes([name])
            cluster.start_processes([name])
            time.sleep(1)
        cluster.wait_for_published()
        restored_nodes = cluster.nodes[: 3 * GROUP_COUNT]
        cluster.stop_processes(restored_nodes, signal.SIGKILL)
        results = {it["epoch"]: it for it in parse_json_lines(cluster.send_request("m01", "/v1/epochs?after=0")[1])}
        for name in restored_nodes:
            cluster.replace_data_directory(name, backup_directory)
        cluster.start_processes(restored_nodes)
        restore_time, restore_epoch = time.monotonic(), cluster.get_current_epoch()
        while time.monotonic() - restore_time < 55:
            latest = cluster.get_json("m01", "/v1/epochs/latest")
            if latest["epoch"] > restore_epoch and latest["status"] == "published":
                return False, f"m01 has a new published result {time.monotonic() - restore_time:.0f} s after the restore"
            time.sleep(0.5)
        print("m01:", cluster.send_request("m01", "/healthz"))
        print(*(cluster.get_directory("a1") / "output.log").read_text().splitlines()[-4:], sep="\n")
        cluster.stop_processes(["m06"])
        cluster.replace_data_directory("m06")
        cluster.start_processes(["m06"])
        time.sleep(5)
        new_results = parse_json_lines(cluster.send_request("m06", "/v1/epochs?after=0")[1])
        conflict_count = sum(results.get(it["epoch"], it)["hash"] != it["hash"] for it in new_results)
        return True, f"no published result for 55 s; an empty gateway gets a second result for {conflict_count} epochs"


run_test(run_scenario)
