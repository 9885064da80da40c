# Restored groups signed the epochs of their backup as failed

Found by an independent model that checked backups.

**Symptom.** In 2 of 22 restores of two groups, one group adopted `failed` entries for published epochs, and results
stopped for good.

**Cause.** An empty Raft state starts at the genesis. The leader failed every overdue epoch at once, and adopted its
stored ledger only 60 ms later.

**Fix.** A leader never aborts or signs as failed an epoch that its ledger has. For an epoch that closed before its
process started, it signs a failure only after it has fetched what the other nodes have, which also covers groups with
old disks.

The test of old disks first passed without that fetch, because the gateways' uploads won the race. It now delays them too, and
fails without it. So does `two_restored_groups_continue_after_their_backup` without the checks of the own ledger.

A group renews its roster after a restart, since the others ignore the statements beside an older one. That was found by reading:
12 seeds of the simulation pass without it, and only `renewed_roster_replaces_the_one_that_a_group_has_lost` covers it.

**Cost.** After a restart of a whole group, the first failed entry takes 6 s longer.

**Test.** `two_restored_groups_continue_after_their_backup`, `two_restored_groups_adopt_the_newer_results_of_the_third`
and `groups_with_old_disks_rejoin_the_chain_of_the_others` in `crates/sodalis-simulation/tests/restore.rs`.
