"""A member replaces its authority as the manual says. Its separate collector then starts with the consortium.toml of its set-up.

By default the collector has lost its disk. With --stopped it was down during both versions. The control keeps it running with its disk.
If its error asks for the current file, the script copies that.
"""

import shutil
import sys
import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario
from restore_steps import find_publication
from revocation_steps import add_collector, drop_old_authority


def run_rotation(consortium):
    collector = consortium.create_process("collector", "m1", "edge1")
    consortium.found_consortium(gateway_extras={"m1": f'collector_listen = "{collector.address}"\nexpected_collectors = ["edge1"]'})
    add_collector(consortium, collector, collector.address)
    consortium.wait_for_publication()
    is_stopped = "--stopped" in sys.argv and not IS_CONTROL
    if is_stopped:
        collector.stop_process()
    public_path = consortium.get_public_path("m1")
    consortium.run_command("m1", "keys", "rotate", "--authority")
    consortium.sleep_until_epoch(consortium.change_configuration(public_path, is_installed_by_members=True))
    drop_old_authority(public_path)
    for process in (consortium.gateways["m1"], collector):
        consortium.issue_keys(process)
    if not is_stopped:
        collector.restart_process()
    consortium.sleep_until_epoch(consortium.change_configuration(public_path, is_installed_by_members=True))
    (public_path.parent / "authority-1.key").unlink()
    for process in (consortium.gateways["m1"], collector):
        consortium.issue_keys(process)
    time.sleep(2)
    collector.stop_process()
    if not IS_CONTROL and not is_stopped:
        shutil.rmtree(collector.directory / "data")
    collector.start_process()
    if poll_until(lambda: not collector.is_running(), 5) and "gateway's file" in collector.read_log_tail():
        consortium.copy_history(collector)
        collector.start_process()
    is_healthy = poll_until(collector.is_healthy, 35)
    log(collector.read_log_tail())
    return not (is_healthy and find_publication(consortium, 15)), f"the collector runs: {collector.is_running()}, is healthy: {bool(is_healthy)}"


run_scenario(run_rotation)
