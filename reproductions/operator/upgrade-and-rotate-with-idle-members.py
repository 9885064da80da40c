"""Upgrades a consortium, and rotates every key of every group while the members do nothing.

SODALIS_OLD_BINARY is the old release. Gateway m6 is stopped until the old authorities are revoked.
"""

import os
import re

import consortium_harness
from consortium_harness import log, run_scenario, wait_until

NEW_BINARY, OLD_BINARY = consortium_harness.BINARY, os.environ["SODALIS_OLD_BINARY"]
# An old authority is revoked 60 s after the start of the version that drops it.
REVOCATION_EPOCH_COUNT = 40


def rotate_keys(consortium, group):
    def run_command(party, *arguments):
        return consortium.run_command(party, "consortium", *arguments, "--config", f"{party}1/aggregator.toml").stdout

    consortium.run_command(group, "keys", "rotate", "--all", "--issue", *(f"{group}{number}/keys" for number in (1, 2, 3)))
    consortium.proposal_text = run_command(group, "propose", "keys/public.toml", "--sign")
    fingerprint = re.search(r"^fingerprint (\w+)", consortium.proposal_text, re.MULTILINE).group(1)
    for other in "abc".replace(group, ""):
        log(run_command(other, "sign", fingerprint))
    return wait_until(lambda: consortium.export_version(consortium.nodes["a1"]), 60, "record of the version")


def run_rotation(consortium):
    consortium_harness.BINARY = OLD_BINARY
    consortium.found_consortium()
    consortium.wait_for_publication()
    for process in consortium.processes:
        process.stop_process()
    consortium_harness.BINARY = NEW_BINARY
    stopped_gateway = consortium.gateways["m6"]
    for process in consortium.processes:
        if process is not stopped_gateway:
            process.start_process()
    first_epoch = consortium.wait_for_publication(5)["epoch"]
    last_epoch = max(rotate_keys(consortium, group) for group in "abc") + REVOCATION_EPOCH_COUNT
    log(consortium.run_command("m1", "status", "--config", "gateway/gateway.toml").stdout)
    outcomes = consortium.describe_epochs(first_epoch, last_epoch)
    stopped_gateway.start_process()
    consortium.wait_for_publication(member="m6")
    lost = {first_epoch + index: outcome for index, outcome in enumerate(outcomes) if outcome != "published:5"}
    return bool(lost), f"{len(lost)} of {len(outcomes)} epochs up to {last_epoch} were not published with 5 members: {lost}"


run_scenario(run_rotation)
