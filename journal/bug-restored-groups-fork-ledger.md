# Restored groups signed the epochs of their backup as failed

Found by an independent model that checked backups.

**Symptom.** In 2 of 22 restores of two groups, one group adopted `failed` entries for published epochs, and results
stopped for good.

**Cause.** An empty Raft state starts at the genesis. The leader failed every overdue epoch at once, and adopted its
stored ledger only 60 ms later.

**Fix.** A leader never aborts or signs as failed an epoch that its ledger has. For an epoch that closed before its
process started, it signs a failure only after it has fetched what the other nodes have, which also covers groups with
old disks.

The test of old disks also passes without that fetch, whose race it does not win. A renewal of the roster after a
restart was tried, since the other groups ignore an older one, and removed: no run needed it.

**Cost.** After a restart of a whole group, a silent node delays the first failed entry by up to 3 s.

**Test.** `two_restored_groups_continue_after_their_backup`, `two_restored_groups_adopt_the_newer_results_of_the_third`
and `groups_with_old_disks_rejoin_the_chain_of_the_others` in `crates/sodalis-simulation/tests/restore.rs`.
