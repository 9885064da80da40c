"""All groups return to a state from before version 2, while gateways with the results under it keep running.

By default they start from old disks. With --confirm-restore they restore backups, and an operator confirms that for m7, which has been
down since before the backups. OUTAGE_SECONDS is the nodes' downtime. The control has no version 2.
"""

import json
import os
import shutil
import signal
import sys
import time

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until
from restore_steps import back_up_groups, log_state, start_nodes, stop_nodes

IS_CONFIRMED = "--confirm-restore" in sys.argv


def run_rollback(consortium):
    consortium.found_consortium(7)
    consortium.wait_for_publication()
    consortium.gateways["m7"].stop_process()
    nodes, gateway = list(consortium.nodes.values()), consortium.gateways["m1"]
    if IS_CONFIRMED:
        back_up_groups(consortium)
    else:
        for node in nodes:
            node.child.send_signal(signal.SIGSTOP)
        for node in nodes:
            shutil.copytree(node.directory / "data", node.directory / "old")
        for node in nodes:
            node.child.send_signal(signal.SIGCONT)
    first_epoch = consortium.get_current_epoch() + 2
    if not IS_CONTROL:
        first_epoch = consortium.change_configuration(settings="min_reporters = 4\n", start_in=consortium.epoch_seconds + 2)
    consortium.sleep_until_epoch(first_epoch)
    result = consortium.wait_for_publication(6)
    stop_nodes(consortium)
    time.sleep(float(os.environ.get("OUTAGE_SECONDS", "2")))
    for node in nodes if not IS_CONFIRMED else []:
        shutil.rmtree(node.directory / "data")
        (node.directory / "old").rename(node.directory / "data")
    start_nodes(consortium, "abc" if IS_CONFIRMED else "")
    if IS_CONFIRMED:
        arguments = ("group", "confirm-restore", "--config", nodes[0].config_path)
        wait_until(lambda: consortium.run_command("a", *arguments, check=False).returncode == 0, 20, "confirmation")
    log("the groups run")
    has_continued = poll_until(lambda: (it := gateway.get_json("/v1/epochs/latest")) and it["epoch"] > result["epoch"] and it["status"] == "published", 45)
    log("results at m1 have resumed:", bool(has_continued))

    # A gateway with an empty disk shows the groups' ledger.
    reader = consortium.gateways["m7"]
    shutil.rmtree(reader.directory / "data")
    reader.start_process()
    second = consortium.find_result(result["epoch"], "m7", 20)
    if not has_continued:
        log_state(consortium)
    summaries = [json.dumps({key: it[key] for key in ("epoch", "status", "contributors", "hash")}) for it in (result, second) if it]
    return not second or second["hash"] != result["hash"], " and then ".join(summaries)


run_scenario(run_rollback, int(os.environ.get("EPOCH_SECONDS", "10")))
