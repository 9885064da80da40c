"""Group c is replaced while its nodes still run. Results must resume once the handover starts, or with --cancel, once it is cancelled."""

import shutil
import sys

from consortium_harness import log, run_scenario
from restore_steps import find_publication


def run_handover(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    successor_nodes = consortium.create_group("d", "c")
    shutil.copy(consortium.root / "a/consortium.toml", consortium.root / "d/consortium.toml")
    consortium.operators["c"] = "d"
    is_cancelled = "--cancel" in sys.argv
    consortium.change_configuration(consortium.get_public_path("d"), "--replace-group", "c", start_in=3600 if is_cancelled else 24, is_installed_by_members=True)
    for node in successor_nodes:
        consortium.set_up_node(node, "c", successor_nodes)
        node.start_process()
    epoch = consortium.get_current_epoch()
    log(consortium.describe_epochs(epoch, epoch + 9, timeout=5))
    if is_cancelled:
        consortium.operators["c"] = "c"
        consortium.install_history("c")
        consortium.change_configuration("--base-version", "1", is_installed_by_members=True)
    result = find_publication(consortium, 45)
    epoch = consortium.get_current_epoch() + 4
    statuses = consortium.describe_epochs(epoch, epoch + 4, timeout=5)
    return not result or not all(it.startswith("published") for it in statuses), str(statuses)


run_scenario(run_handover)
