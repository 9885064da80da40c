#!/usr/bin/env python3
"""Takes a consortium on the loopback interface through an upgrade and changes of its groups.

Release 0.3.0 founds three groups. Under load, the consortium then upgrades, adds a fourth group,
rotates every operator's keys, loses an operator, and replaces it. After the upgrade, every epoch
must be published with every member and with its planted scanner, and the ledger must verify from
its first entry. At last, all groups and a gateway are restored from a backup of the old release.
The run takes about 15 minutes, because each version waits 160 s for its start.
"""

import argparse
from pathlib import Path

from local_consortium import (
    MEMBERS,
    Consortium,
    get_current_epoch,
    log_step,
    open_consortium,
    parse_arguments,
)


def run_lifecycle(consortium: Consortium, binary: Path, records_per_second: int) -> None:
    log_step("founding three groups with the old release")
    consortium.found_consortium("abc")
    consortium.start_load(records_per_second)
    consortium.wait_for_epoch(get_current_epoch() + 2)
    consortium.wait_for_status("published")
    backup = consortium.root / "old-backup"
    consortium.run_online(MEMBERS[-1], "backup", "--output", backup)

    log_step("upgrading")
    consortium.upgrade_processes(binary)
    first_epoch = get_current_epoch() + 1
    consortium.wait_for_epoch(first_epoch)

    log_step("adding group d")
    consortium.admit_operator(2, "d", "abc")
    log_step("rotating the keys of all operators")
    consortium.rotate_keys(3, "abcd")
    log_step("losing the operator of group c")
    consortium.destroy_operator("c")
    consortium.wait_for_epoch(get_current_epoch())
    log_step("replacing it")
    consortium.admit_operator(4, "c-successor", "abd", "--replace-group=c")
    consortium.wait_for_health(consortium.processes)
    print(consortium.run_online("a", "status"), end="")

    log_step("losing the operator of group b, so that results need both new operators")
    consortium.destroy_operator("b")
    epochs = range(first_epoch, get_current_epoch() + 2)
    violations = [it for member in MEMBERS for it in consortium.check_ledger(member, epochs)]
    if violations:
        raise SystemExit("\n".join(violations))
    print(f"all {len(epochs)} epochs after the upgrade are published, with every member")

    log_step("restoring all groups and a gateway from the backup of the old release")
    consortium.restore_from_backup(backup, MEMBERS[-1])
    first_epoch = get_current_epoch() + 2
    for checked_epochs in (epochs, range(first_epoch, first_epoch + 2)):
        if violations := consortium.check_ledger(MEMBERS[-1], checked_epochs):
            raise SystemExit("\n".join(violations))
    print("the restore has kept those results, and new epochs are published")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-binary", type=Path, required=True, help="release 0.3.0")
    arguments = parse_arguments(parser, base_port=23000)
    with open_consortium(arguments, arguments.old_binary) as consortium:
        run_lifecycle(consortium, arguments.binary.resolve(), arguments.records_per_second)


if __name__ == "__main__":
    main()
