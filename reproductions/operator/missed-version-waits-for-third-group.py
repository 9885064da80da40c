"""All groups are down while a version without new keys is installed and starts. Groups a and b return, and fail no epoch without group c.

In the control, they have the version before they stop.
"""

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until


def run_outage(consortium):
    def list_nodes(parties):
        return [node for node in consortium.nodes.values() if node.party in parties]

    consortium.found_consortium()
    consortium.wait_for_publication()
    for node in list_nodes("c" if IS_CONTROL else "abc"):
        node.stop_process()
    first_epoch = consortium.change_configuration(settings="detection.scan_min_probes = 6\n", start_in=8, is_installed_by_members=True)
    wait_until(lambda: all(it.get_version() == 2 for it in consortium.processes if it.is_running()), 6, "version 2 at the running processes")
    for node in list_nodes("ab"):
        node.stop_process()
    consortium.sleep_until_epoch(first_epoch + 1)
    for node in list_nodes("ab"):
        node.start_process()
    result = consortium.find_result(first_epoch + 1, timeout=35)
    log({line[28:] for node in list_nodes("ab") for line in node.read_log().splitlines() if "waits for" in line})
    if not result:
        return True, "no result 30 s after the close, although two groups run"
    for node in list_nodes("c"):
        node.start_process()
    if not IS_CONTROL:
        consortium.change_configuration("--base-version", "1", is_installed_by_members=True)
    consortium.wait_for_publication()
    return False, f"the epoch is {result['status']}, and results resume with group c"


run_scenario(run_outage)
