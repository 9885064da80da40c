# Groups that lost their logs dropped acknowledged submissions

Found by an independent model that checked recorded histories.

**Symptom.** Two voters in each of two groups restarted with empty disks. The epoch was withheld without its five
acknowledged members.

**Cause.** Recovery took the highest log even if a majority had none, and the group sealed the epoch again.

**Fix.** A node that finds a majority without a log tells every voter before it votes. The leader then aborts, with
`lost_shares`, each unsealed epoch that closed before that.

Still open: voters that return to old disks, instead of empty ones, look like voters after a power loss. Aborting after
every restart of a majority would cover them, but would fail epochs that an ordinary power loss now only delays.

**Cost.** The recovery query has a new field.

**Test.** `groups_that_lose_acknowledged_submissions_fail_the_epoch` in `crates/sodalis-simulation/tests/restore.rs`;
`groups_that_roll_back_acknowledged_submissions_fail_the_epoch` is expected to fail.
