"""With vote_lifetime_seconds, an unrelated allowlist change removes the repeated votes for an allowlisted host's neighbour.

--control leaves out that change.
"""

from testbed import IS_CONTROL, SMALL_LAYOUT, SetupError, list_hosts, run_scenario, start_cluster

ALLOWED_HOST, NEIGHBOUR, OTHER_SCANNER = "45.1.1.200", "45.1.1.7", "45.2.2.7"
SETTINGS = SMALL_LAYOUT + "[detection]\nvote_lifetime_seconds = 600\n"


def add_to_allowlist(gateway, prefix):
    if gateway.send_request("/v1/allowlist", "POST", {"prefix": prefix, "reason": "monitor"})[0] != 200:
        raise SetupError(f"cannot add {prefix} to the allowlist")


def check_votes():
    with start_cluster(settings=SETTINGS) as cluster:
        # Only m01, m02 and m03 get the records, so a release needs the vote of m03.
        gateway = cluster.gateways[2]
        add_to_allowlist(gateway, ALLOWED_HOST)
        cluster.wait_for_next_epoch()
        cluster.release_scanners([NEIGHBOUR, OTHER_SCANNER])
        epoch = cluster.wait_for_next_epoch()
        if not IS_CONTROL:
            add_to_allowlist(gateway, "45.200.0.1")
        results = [cluster.wait_for_result(epoch + offset) for offset in range(-1, 4)]
        for result in results:
            print(result["epoch"] - epoch, sorted(list_hosts(result)), result["partial_contributors"], result["truncated"])
        if f"{OTHER_SCANNER}/32" not in list_hosts(results[-1]):
            raise SetupError("the votes for the other scanner are not repeated")
        if f"{NEIGHBOUR}/32" not in list_hosts(results[-1]):
            return f"{NEIGHBOUR} is in no allowlist, and is missing within vote_lifetime_seconds"


run_scenario(check_votes)
