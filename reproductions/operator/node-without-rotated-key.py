"""A node whose key directory lacks its group's rotated key is healthy, or fails epochs once it is elected.

--control issues the key to that node too.
"""

import signal

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario, wait_until

MAX_ELECTION_COUNT = 16


def run_key_rotation(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    stale_node = consortium.nodes["c1"]
    stale_node.stop_process(signal.SIGKILL)
    consortium.run_command("c", "keys", "rotate")
    for name in ("c1", "c2", "c3") if IS_CONTROL else ("c2", "c3"):
        consortium.issue_keys(consortium.nodes[name])
    consortium.sleep_until_epoch(consortium.change_configuration(consortium.get_public_path("c"), is_installed_by_members=True))
    consortium.wait_for_publication()

    log_length = len(stale_node.read_log())
    stale_node.start_process()
    wait_until(lambda: stale_node.is_healthy() or "signing key" in stale_node.send_request("/healthz")[1], 30, "catch-up of c1")

    def has_led():
        return "leading group c" in stale_node.read_log()[log_length:]

    # A stopping leader chooses its successor, so only a crash lets a node that is not ready win.
    first_epoch = consortium.get_current_epoch() + 1
    for index in range(MAX_ELECTION_COUNT):
        leader = wait_until(lambda: consortium.find_leader("c"), 20, "leader")
        if has_led():
            break
        leader.stop_process(signal.SIGKILL if index else signal.SIGTERM)
        leader.start_process()
        wait_until(leader.is_healthy, 30, f"healthy {leader.name}")
    wait_until(has_led, 0, "election of c1")
    outcomes = consortium.describe_epochs(first_epoch, consortium.get_current_epoch() + 10)
    log(outcomes, f"/healthz of c1: {stale_node.send_request('/healthz')}")
    is_healthy = bool(poll_until(stale_node.is_healthy, 5))
    unpublished_count = sum(not outcome.startswith("published") for outcome in outcomes)
    verdict = f"c1 was elected; is_healthy={is_healthy}; {unpublished_count} of {len(outcomes)} epochs were not published"
    return unpublished_count > 0 or is_healthy != IS_CONTROL, verdict


run_scenario(run_key_rotation)
