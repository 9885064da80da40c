"""`backup` neither repairs nor reports a damaged result in its directory, while the groups still have that result."""

import shutil
import signal

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_backup(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    epoch = consortium.wait_for_publication()["epoch"]
    consortium.wait_for_publication()
    gateway, backup_directory = consortium.gateways["m1"], consortium.root / "backup"
    arguments = ("m1", "backup", "--config", gateway.config_path, "--output", backup_directory)
    consortium.run_command(*arguments)
    body_path = next((backup_directory / "ledger/bodies-v1").glob(f"{epoch}-*"))
    if IS_CONTROL:
        body_path.unlink()
    else:
        body = bytearray(body_path.read_bytes())
        body[-1] ^= 1
        body_path.write_bytes(body)
    process = consortium.run_command(*arguments, check=False)
    log(f"the next backup exits with {process.returncode}; stderr: {process.stderr!r}")
    # Stopped nodes stand for groups that no longer retain the epoch.
    for stopped_process in consortium.processes:
        stopped_process.stop_process(signal.SIGKILL)
    shutil.rmtree(gateway.directory / "data")
    shutil.copytree(backup_directory, gateway.directory / "data")
    gateway.start_process()
    has_result = bool(consortium.find_result(epoch, timeout=10))
    wait_until(lambda: gateway.get_json(f"/v1/epochs/{epoch + 1}"), 5, "restored result of the next epoch")
    return process.returncode == 0 and not has_result, f"the restored gateway serves epoch {epoch}: {has_result}"


run_scenario(run_backup)
