"""A gateway that misses its member's key rotation contributes nothing, and stays healthy.

m1 installs the version, but does not issue the key. m2 does neither. --control does both for both.
"""

from consortium_harness import IS_CONTROL, log, poll_until, run_scenario

# A ledger counts as stalled 30 s after a close.
DETECTION_SECONDS = 45


def run_key_rotation(consortium):
    consortium.found_consortium(member_count=7)
    consortium.wait_for_publication()
    gateways = [consortium.gateways[member] for member in ("m1", "m2")]

    def complete_rotation():
        for gateway in gateways:
            consortium.issue_keys(gateway)
        consortium.distribute_to_members(["m1", "m2"])

    for gateway in gateways:
        consortium.run_command(gateway.party, "keys", "rotate")
    first_epoch = consortium.change_configuration(*(consortium.get_public_path(gateway.party) for gateway in gateways))
    consortium.distribute_to_members(["m1"])
    if IS_CONTROL:
        complete_rotation()
    consortium.sleep_until_epoch(first_epoch)
    result = consortium.wait_for_publication(7 if IS_CONTROL else 5, member="m3")
    absent = [gateway for gateway in gateways if gateway.party not in result["contributors"]]
    poll_until(lambda: not any(gateway.is_healthy() for gateway in absent), DETECTION_SECONDS)
    log({gateway.party: gateway.send_request("/healthz") for gateway in gateways})
    if unreported := [gateway.party for gateway in absent if gateway.is_healthy()]:
        return True, f"{unreported} are absent and healthy"
    complete_rotation()
    consortium.wait_for_publication(member="m3")
    is_healthy = poll_until(lambda: all(gateway.is_healthy() for gateway in gateways), 20)
    return not is_healthy, f"{len(absent)} absent gateways were unhealthy; after the rotation, is_healthy={is_healthy}"


run_scenario(run_key_rotation)
