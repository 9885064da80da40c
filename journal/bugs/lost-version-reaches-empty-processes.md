# A lost version spread through files, backups and empty processes

- **Found by** an independent model that followed the runbooks on real processes. It is the remainder of [an earlier bug](contradicted-version-spreads.md).
- **Symptom:** a checkpoint had given up version 2.
  - Group d was restored later, with its own export as the newest file. It was never contradicted, so it served that version: 4 of 10 exports of another operator had it.
    Then a node of group a lost its disk, took the version from d, and served it as the second group. Every process stored it, and published results no longer verified.
  - `recovery restore` accepted a backup from before the checkpoint with the lost entry. After a restore of all groups from it, the gateways took the version, with the same effect.
- **Cause:** the proof of a version stays valid when a checkpoint fails its entry. Only a process's own ledger head counted against it, and only for the offer of a single group.
- **Fix:** `versions/lost.rs` in `sodalis-ledger`.
  - No source adds a version under which the ledger's newest published entry would be invalid. That alone protects every process that has a later result.
  - One group suffices only while no two other groups have passed the recording epoch. One of those two is honest, so a real version then has a second source. Commands follow the same rule.
  - A start fails if its file adds a version that two groups have passed without. `recovery restore` fails for such a backup, and for one whose last entry a group's checkpoint has replaced.
- **Rejected:**
  - Always demanding two groups. A process that has missed the rotation of all other groups' authorities can reach only one.
  - Dropping a version that a valid entry contradicts. Retired keys could then undo their own revocation, and no part of a process expects its history to shrink.
  - Refusing a file's version whenever the ledger has passed its entry. The groups may have kept it, and a gateway can get the checkpoint first. It was built for running processes, and failed three tests in which only the files have a pending version.
- **A review of the fix,** by another independent model, found two faults on real processes.
  - A regression: a command kept no offer between two groups, and so relied on long polls at one node of each. With a hung node in all groups but one, 4 of 15 exports failed. It now asks the nodes that have answered, and so does a process whose polls hang.
  - The start's check skipped a file that equalled a stored history which the start then discards. The test is `start_checks_the_installed_file_if_it_discards_the_same_stored_history`.
- **Open:** without answers from two other groups, a process cannot tell a lost version from one that it has missed, and must be able to start. It then stops at that version's first epoch, and shows no wrong result.
  For the same reason, a restore of all groups accepts the contradicted backup. The gateways then keep their history, and refuse to let a checkpoint contradict them unless operators ignore them.
- **Cost:** a version that only one group serves arrives 1 to 4 s later. A start whose file adds a version, and a restore from a backup, wait up to 3 s for silent groups. No message has changed.
- **Tests:** `lost_versions.rs` and `stored_ledger_is_refused_only_if_a_checkpoint_has_replaced_its_last_entry` in the simulation's `ledger` tests. The expected failure is `process_that_first_reaches_only_the_stale_group_follows_the_others`.
