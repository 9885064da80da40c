"""Restarts and restores groups in several ways while one member's gateway is down for good.

Results must resume and stay unchanged. `group confirm-restore` is needed only if no group has kept its disks.
"""

import json
import shutil
import signal
import time

from consortium_harness import SetupError, log, run_scenario

RUNNING_MEMBER_COUNT = 6


def read_hashes(gateway):
    status, body = gateway.send_request("/v1/epochs?after=0")
    return {result["epoch"]: result["hash"] for result in map(json.loads, body.splitlines())} if status == 200 else {}


def run_restarts(consortium):
    consortium.found_consortium(member_count=RUNNING_MEMBER_COUNT + 1)
    consortium.gateways.pop(f"m{RUNNING_MEMBER_COUNT + 1}").stop_process(signal.SIGKILL)
    gateways, errors = list(consortium.gateways.values()), []
    consortium.wait_for_publication()
    for group in "abc":
        consortium.run_command(group, "backup", "--config", consortium.nodes[f"{group}1"].config_path, "--output", "backup")

    def has_resumed(timeout):
        try:
            return bool(consortium.wait_for_publication(timeout=timeout))
        except SetupError:
            return False

    # The groups, their disks, whether the gateways restart too, and whether a confirmation is expected.
    steps = [
        ("abc", "intact", True, False),
        ("c", "empty", False, False),
        ("ab", "empty", False, False),
        ("ab", "backup", False, False),
        ("abc", "backup", False, True),
        ("abc", "intact", False, False),
        ("abc", "empty", False, True),
    ]
    for groups, disk, restarts_gateways, needs_confirmation in steps:
        expected_hashes = read_hashes(gateways[0])
        nodes = [node for node in consortium.nodes.values() if node.party in groups]
        processes = nodes + (gateways if restarts_gateways else [])
        for process in processes:
            process.stop_process(signal.SIGKILL)
        for node in nodes if disk != "intact" else []:
            shutil.rmtree(node.directory / "data")
            if disk == "backup":
                shutil.copytree(consortium.root / node.party / "backup", node.directory / "data")
        time.sleep(3)
        for process in processes:
            process.start_process()
        start_time, is_confirmed = time.monotonic(), False
        if not has_resumed(25):
            log(consortium.find_leader("b").read_log_tail())
            consortium.run_command("b", "group", "confirm-restore", "--config", consortium.nodes["b1"].config_path)
            is_confirmed = True
            consortium.wait_for_publication()
        log(groups, disk, f"resumed after {time.monotonic() - start_time:.0f} s; confirmed: {is_confirmed}")
        if is_confirmed != needs_confirmation:
            errors.append(f"{groups} with {disk} disks: confirmed is {is_confirmed}")
        if any(not expected_hashes.items() <= read_hashes(gateway).items() for gateway in gateways):
            errors.append(f"{groups} with {disk} disks: results changed")
    return bool(errors), errors


run_scenario(run_restarts)
