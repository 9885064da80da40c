# A restored consortium gave epochs a second result

Found by an independent model that checked backups.

**Symptom.** After all nodes were restored from a backup of 8 s before, 4 epochs were published at one gateway and
failed at another. The first got no more results, and stayed healthy.

**Cause.** Nothing told the groups that their ledger was old, and nodes cannot connect to gateways.

**Fix.** A gateway whose last entry no node has uploads the difference, with its bodies. A group whose majority has no
log signs no failure for an earlier epoch until every group has answered and its ledger has not grown for 6 s. A process
that is offered a valid entry of another chain logs an alarm, and is unhealthy.

That left the holders that are down, or slow: an independent model that checked the operator's tools saw an upload outlast the 6 s.
So a group that has a ledger but no entry in its replicated state signs nothing until it has the ledger of a group that has one, or else of
every group and every member's gateway, or until `sodalis group confirm-restore`. The condition is in the Raft state, so no
restart ends it. Gateways report the end of their ledger while it is late.

**Open.** Groups with old disks see what they see after a power loss, and three with empty disks what a new consortium sees. Both must continue without
some gateways, so they wait only for the running ones: 6 s, and up to 40 s without progress for a reported ledger.

**Cost.** A new procedure, `ledger.restore_results.v1`. A group that is created after the close of an open epoch delays
that epoch's failure by 6 s, and so does the restart of a majority. Three restored groups wait for every gateway, and until 10 s
after the next close. A member's false report delays failures after a restart by 40 s.

**Test.** The `restored_consortium_…` and `consortium_with_old_disks_…` tests in
`crates/sodalis-simulation/tests/restore.rs`, of which one is expected to fail, and `valid_entry_of_another_chain_is_reported` in
`crates/sodalis-simulation/tests/ledger/refill.rs`.

Empty or restored groups now sign no earlier epoch. See [Explicit founding, and recovery by checkpoint](../recovery.md).
