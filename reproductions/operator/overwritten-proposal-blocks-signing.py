"""Two operators sign a proposal, the third refuses it, and the next `propose` overwrites its file, as the guide's command does.

With --control the first proposal's file is kept.
"""

import re
import shutil

from consortium_harness import IS_CONTROL, log, run_scenario


def run_replacement(consortium):
    for group in "abc":
        consortium.create_group(group, group)
    members = [consortium.create_member(f"m{index + 1}").party for index in range(6)]
    consortium.sign_version(*map(consortium.get_public_path, [*"abc", *members]), start_in=1)
    proposal, copy = consortium.exchange / "proposal.toml", consortium.exchange / "copy.toml"
    consortium.run_command("a", "consortium", "propose", "--remove", "m5", "--start-in", "1h", "--output", proposal)
    for group in "ab":
        consortium.run_command(group, "consortium", "sign", proposal, "--output", consortium.exchange / f"{group}.signature")
    if IS_CONTROL:
        shutil.copy(proposal, copy)

    consortium.run_command("a", "consortium", "propose", "--remove", "m6", "--start-in", "1h", "--output", proposal)
    error = consortium.run_command("a", "consortium", "sign", proposal, "--output", consortium.exchange / "a.signature", check=False).stderr.strip()
    log(error)
    named_path = re.search(r"--abandon ([^`\s]+)`", error)
    if not (IS_CONTROL or named_path):
        return True, "no file has the signed proposal, so operators a and b can sign no further version"
    consortium.sign_version("--remove", "m6", "--abandon", copy if IS_CONTROL else named_path.group(1), start_in=3600)
    return False, "the operators have replaced the proposal"


run_scenario(run_replacement)
