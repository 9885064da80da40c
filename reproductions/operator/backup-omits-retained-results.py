"""`backup` omits the results that its gateway retains and the groups do not, and reports success."""

import json
import shutil
import time

from consortium_harness import IS_CONTROL, SetupError, log, run_scenario, wait_until


def list_epochs(gateway):
    return [json.loads(line)["epoch"] for line in gateway.send_request("/v1/epochs?after=0&summary=true")[1].splitlines()]


def run_backup(consortium):
    consortium.found_consortium(node_extra="" if IS_CONTROL else 'retention = "1m"')
    consortium.wait_for_publication()
    gateway, backup_directory = consortium.gateways["m1"], consortium.root / "backup"
    arguments = ("m1", "backup", "--config", gateway.config_path, "--output", backup_directory)
    consortium.run_command(*arguments)
    # Nodes prune once a minute, so the second pruning removes epochs after the first backup.
    time.sleep(122)
    expected_epochs = list_epochs(gateway)
    if len(expected_epochs) != expected_epochs[-1] - expected_epochs[0] + 1:
        raise SetupError("the gateway's own ledger has a gap")
    process = consortium.run_command(*arguments, check=False)
    log(f"the second backup exits with {process.returncode}:\n{process.stdout}{process.stderr}")

    gateway.stop_process()
    shutil.rmtree(gateway.directory / "data")
    shutil.copytree(backup_directory, gateway.directory / "data")
    gateway.start_process()
    wait_until(gateway.is_healthy, 30, "health of the restored gateway")
    time.sleep(5)
    missing_epochs = sorted(set(expected_epochs) - set(list_epochs(gateway)))
    results_path = consortium.root / "results.jsonl"
    results_path.write_text(gateway.send_request("/v1/epochs?after=0")[1])
    verification = consortium.run_command("m1", "verify", results_path, "--consortium", gateway.directory / "consortium.toml", check=False)
    log("verify:", (verification.stderr or verification.stdout).strip())
    return process.returncode == 0 and bool(missing_epochs), (
        f"backup exited with {process.returncode}; the restored gateway lacks {len(missing_epochs)} of the {len(expected_epochs)} results that it had"
    )


run_scenario(run_backup)
