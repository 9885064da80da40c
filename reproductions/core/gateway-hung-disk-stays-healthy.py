"""Freezes the file system of one gateway for 40 s. --control does not freeze it.

Needs root, a loop device, mkfs.ext4 and fsfreeze.
"""

import subprocess
import time
from pathlib import Path

from cluster import run_scenario, start_cluster
from power import create_image

FAULT_SECONDS, RESULT_DEADLINE_SECONDS = 40, 30


def read_resident_mib(process):
    return int(Path(f"/proc/{process.child.pid}/statm").read_text().split()[1]) >> 8


def run_test(cluster, is_control):
    reference, gateway = cluster["m01"], cluster["m06"]
    create_image(gateway)
    start_cluster(cluster)
    try:
        if not is_control:
            subprocess.run(["fsfreeze", "--freeze", gateway.data_directory], check=True)
        for _ in range(FAULT_SECONDS // 5):
            time.sleep(5)
            expected, served = (
                process.get_json("/v1/epochs/latest?summary=true")
                for process in (reference, gateway)
            )
            lag_seconds = served and (expected["epoch"] - served["epoch"]) * cluster.epoch_seconds
            health_status = gateway.get_text("/healthz")[0]
            problems = (gateway.get_json("/v1/status") or {}).get("problems")
            print(
                f"lag={lag_seconds} s /healthz={health_status} problems={problems}",
                f"is_contributor={gateway.name in expected['contributors']}",
                f"resident_mib={read_resident_mib(gateway)}/{read_resident_mib(reference)}",
            )
    finally:
        if not is_control:
            subprocess.run(["fsfreeze", "--unfreeze", gateway.data_directory], check=False)
    is_overdue = lag_seconds is None or lag_seconds >= RESULT_DEADLINE_SECONDS
    verdict = f"`latest` lags by {lag_seconds} s, and /healthz answers {health_status}"
    return is_overdue and health_status == 200, verdict


run_scenario(run_test, isolated=True, member_count=6, epoch_seconds=2)
