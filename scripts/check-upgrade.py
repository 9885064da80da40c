#!/usr/bin/env python3
"""Upgrades and rolls back a consortium of four groups under load, one process at a time.

It runs the commands of docs/runbooks/upgrade.md on the loopback interface, and finally raises the
feature level. Every epoch must be published with its planted scanner, and only a member that is
restarting may be absent or partial. The run takes about 15 minutes.
"""

import argparse
import itertools
import json
import os
import re
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from local_consortium import (
    EPOCH_SECONDS,
    MEMBERS,
    Consortium,
    Process,
    get_current_epoch,
    log_step,
    open_consortium,
    parse_arguments,
    parse_fingerprint,
    stop_processes,
    wait_until,
)

RUNBOOK = Path(__file__).resolve().parent.parent / "docs/runbooks/upgrade.md"
STEPS = re.findall(r"(?s)```sh\n(.*?)```", RUNBOOK.read_text())
CHECK_HEALTH, INSTALL, RESTART, AWAIT_HEALTH, CHECK_RELEASE, PROPOSE, SIGN = STEPS
# A gateway that stops this soon after a close may not have finished its upload.
SEAL_DEADLINE_SECONDS = 3
# Nodes stop at these times after a close, in turn: before and during the uploads, during the
# evaluation, and while idle. So every mixture of releases in a group also completes an epoch.
NODE_STOP_OFFSET_SECONDS = itertools.cycle([-0.1, 0.25, 0.5, 0.8, 5.0])
# The end of the version number that build-next-release.sh sets.
PATCHED_RELEASE_SUFFIX = ".999"
# What next-release.patch logs. Each line shows that one addition met an old or a new peer.
EXPECTED_LOG_TEXTS = [
    "next release: a collector's field is 0",
    "next release: a collector's field is 7",
    "next release: a group's field is 0",
    "next release: a group's field is 7",
    "next release: the new call is refused",
    "next release: the new call is answered",
]


def get_release(binary: Path) -> str:
    return subprocess.check_output([binary, "--version"], text=True).split()[-1]


class Upgrade:
    """Each process's directory stands for its machine, and `bin/sodalis` there for the package."""

    def __init__(self, consortium: Consortium) -> None:
        self.consortium = consortium
        self.restarting_members: dict[int, set[str]] = defaultdict(set)
        for process in consortium.list_processes():
            (process.directory / "bin").mkdir()
            (process.directory / "bin/sodalis").symlink_to(consortium.binary)

    def run_step(self, process: Process, script: str, **variables: str) -> str:
        environment = os.environ | variables | {
            "PATH": f"{process.directory}/bin:{os.environ['PATH']}",
            "LINK": f"{process.directory}/bin/sodalis",
            "CONFIG": str(process.get_config_path()),
            "HTTP_LISTEN": f"127.0.0.1:{process.port + 1}",
            "no_proxy": "*",
        }
        script = re.sub(r'apt-get install .*"\$PACKAGE"', 'ln -sf "$PACKAGE" "$LINK"', script)
        # The parent has the party's own keys.
        command, directory = ["sh", "-euc", script], process.directory.parent
        return subprocess.check_output(command, cwd=directory, env=environment, text=True)

    def replace_binary(self, party: str, process: Process, binary: Path) -> None:
        """Follows "Upgrade a process"."""
        if party not in MEMBERS:
            wait_until("health", lambda: "warning" not in self.run_step(process, CHECK_HEALTH))
        assert ": a valid " in self.run_step(process, INSTALL, PACKAGE=str(binary))
        assert RESTART.strip() == 'systemctl restart "sodalis@$ROLE"'
        if party not in MEMBERS:
            close_time = (get_current_epoch() + 1) * EPOCH_SECONDS
            time.sleep(max(0, close_time + next(NODE_STOP_OFFSET_SECONDS) - time.time()))
        first_epoch = int(time.time() - SEAL_DEADLINE_SECONDS) // EPOCH_SECONDS
        stop_processes([process], is_crash=False)
        process.start_binary(process.directory / "bin/sodalis")
        assert self.run_step(process, AWAIT_HEALTH) == "ok\n"
        release = get_release(binary)
        if party in MEMBERS:
            self.excuse_member(party, first_epoch)
        else:
            status = json.loads(self.consortium.run_online(party, "status", "--json"))
            nodes = status["releases"]["nodes"][party]
            assert nodes[process.directory.name]["release"] == release, nodes
            assert re.search(f"group {party}: .*{release}", self.run_step(process, CHECK_RELEASE))

    def excuse_member(self, member: str, first_epoch: int) -> None:
        """Returns once no epoch can lack both `member` and the next member to restart."""
        # A process that has just become healthy may not count yet.
        last_epoch = int(time.time() + 1) // EPOCH_SECONDS
        for epoch in range(first_epoch, last_epoch + 1):
            self.restarting_members[epoch].add(member)
        time.sleep((last_epoch + 1) * EPOCH_SECONDS + SEAL_DEADLINE_SECONDS - time.time())

    def replace_all(self, parties: list[str], binary: Path) -> None:
        for party in parties:
            log_step(f"installing release {get_release(binary)} at {party}")
            for process in self.consortium.processes[party]:
                self.replace_binary(party, process, binary)

    def wait_for_releases(self, release: str) -> None:
        parties = ["group a", "group b", "group c", "group d", "the members"]
        self.consortium.wait_for_status("".join(f"release of {it}: {release}\n" for it in parties))

    def raise_feature_level(self, old_binary: Path, new_binary: Path) -> None:
        """Needs the new release everywhere, except at the last member."""
        consortium, member = self.consortium, MEMBERS[-1]
        node, gateway = consortium.processes["a"][0], consortium.processes[member][0]
        old_release = get_release(old_binary)
        consortium.wait_for_status(f" {MEMBERS[-2]}), {old_release} ({member})\n")
        old_level = json.loads(consortium.run_online("a", "status", "--json"))["feature_level"]
        level = old_level + 1
        output = self.run_step(node, PROPOSE, LEVEL=str(level))
        assert f"not follow feature_level {level}: member {member} ({old_release})\n" in output
        for party in "abc":
            signer = consortium.processes[party][0]
            sign = f"{SIGN.rstrip()} --ignore-releases"
            self.run_step(signer, sign, FINGERPRINT=parse_fingerprint(output))
        consortium.wait_for_status("version 2 is pending")
        status = consortium.run_online("b", "status")
        first_epoch = int(re.findall(r"is pending, and starts in epoch (\d+)", status)[0])

        log_step("rolling back a node and a member while the version is pending")
        self.replace_binary("a", node, old_binary)
        self.replace_all(MEMBERS[:1], old_binary)
        consortium.wait_for_status(f"node a1 of group a ({old_release}), member {MEMBERS[0]} (")
        self.replace_binary("a", node, new_binary)
        self.replace_all(MEMBERS[:1], new_binary)
        assert get_current_epoch() < first_epoch, "the version has started before the upgrades"

        log_step(f"waiting for the gateway of {member} to exit in epoch {first_epoch}")
        assert gateway.child
        exit_code = gateway.child.wait((first_epoch + 1) * EPOCH_SECONDS - time.time())
        assert exit_code == 1 and get_current_epoch() == first_epoch
        log = (gateway.directory / "log").read_text()
        assert f"supports at most {old_level}; upgrade Sodalis" in log
        self.restarting_members[first_epoch - 1].add(member)
        self.replace_binary(member, gateway, new_binary)
        consortium.wait_for_status(f"feature_level {level} is in effect")


def run_upgrades(consortium: Consortium, new_binary: Path, records_per_second: int) -> None:
    old_binary = consortium.binary
    log_step("founding four groups")
    consortium.found_consortium("abcd")
    consortium.start_load(records_per_second)
    first_epoch = get_current_epoch() + 3
    consortium.wait_for_epoch(first_epoch)
    upgrade = Upgrade(consortium)
    # Members of each release meet groups of each release.
    parties = [*MEMBERS[:2], "a", MEMBERS[2], "b", MEMBERS[3], "c", MEMBERS[4], "d", MEMBERS[5]]
    for binary in (new_binary, old_binary):
        upgrade.replace_all(parties, binary)
        upgrade.wait_for_releases(get_release(binary))
    upgrade.replace_all(parties[:-1], new_binary)
    upgrade.raise_feature_level(old_binary, new_binary)

    epochs = range(first_epoch, get_current_epoch() + 2)
    excused = upgrade.restarting_members
    violations = [it for name in MEMBERS for it in consortium.check_ledger(name, epochs, excused)]
    if get_release(new_binary).endswith(PATCHED_RELEASE_SUFFIX):
        logs = "".join((it.directory / "log").read_text() for it in consortium.list_processes())
        violations += [f"no log has {it!r}" for it in EXPECTED_LOG_TEXTS if it not in logs]
    if violations:
        raise SystemExit("\n".join(violations))
    print(f"all {len(epochs)} epochs are published, with every member that was not restarting")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--next-binary", type=Path, required=True, help="has one more level")
    arguments = parse_arguments(parser, base_port=23200)
    with open_consortium(arguments, arguments.binary) as consortium:
        run_upgrades(consortium, arguments.next_binary.resolve(), arguments.records_per_second)


if __name__ == "__main__":
    main()
