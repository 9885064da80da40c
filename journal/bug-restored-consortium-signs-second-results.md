# A restored consortium gave epochs a second result

Found by an independent model that checked backups.

**Symptom.** After all nodes were restored from a backup of 8 s before, 4 epochs were published at one gateway and
failed at another. The first got no more results, and stayed healthy.

**Cause.** Nothing told the groups that their ledger was old, and nodes cannot connect to gateways.

**Fix.** A gateway whose last entry no node has uploads the difference, with its bodies. A group whose majority has no
log signs no failure for an earlier epoch until every group has answered and its ledger has not grown for 6 s. A process
that is offered a valid entry of another chain logs an alarm, and is unhealthy.

No fix is possible if every holder of the newer entries is down during the restore; the alarm remains for that.

**Cost.** A new procedure, `ledger.restore_results.v1`. A group that is created after the close of an open epoch delays
that epoch's failure by 6 s, and a restored one until all three groups answer.

**Test.** `restored_consortium_adopts_the_newer_results_of_its_gateways` in
`crates/sodalis-simulation/tests/restore.rs`, `valid_entry_of_another_chain_is_reported` in
`crates/sodalis-simulation/tests/ledger/refill.rs`.
