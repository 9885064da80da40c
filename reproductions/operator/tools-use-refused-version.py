"""On a node that refused a version as too late, `status` and `backup` use that version, and fail on a healthy consortium."""

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_tools(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    node, backup_directory = consortium.nodes["a1"], consortium.root / "backup"
    arguments = ("a", "backup", "--config", node.config_path, "--output", backup_directory)
    consortium.run_command(*arguments)
    first_epoch = consortium.sign_version(settings="detection.scan_min_probes = 6\n", start_in=1)
    consortium.sleep_until_epoch(first_epoch)
    if not IS_CONTROL:
        consortium.copy_history(node)
        wait_until(lambda: "refusing configuration version 2" in node.read_log(), 10, "refusal of version 2")
    consortium.wait_for_publication()
    status = consortium.run_command("a", "status", "--config", node.config_path, check=False)
    log(f"status exits with {status.returncode}:", status.stderr.strip())
    backup = consortium.run_command(*arguments, check=False)
    log(f"backup exits with {backup.returncode}:", backup.stderr.strip().splitlines()[-1:])
    consortium.wait_for_publication()
    has_refused_version = (backup_directory / "consortium.toml").read_text().count("[[versions]]") > 1
    return bool(status.returncode or backup.returncode or has_refused_version), (
        f"status exits with {status.returncode}, and backup with {backup.returncode}; the backup has the refused version: {has_refused_version}"
    )


run_scenario(run_tools)
