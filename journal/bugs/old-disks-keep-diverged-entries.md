# A group with old disks stopped the ledger for ever

- **Found by** an independent model that reviewed restores, in a simulation.
- **Symptom:** Group a started from old disks while b was down and c restored. After b had returned, the first epoch that did not fail never became final.
- **Cause:** Group a had signed a chain of failures, from an epoch whose result only b held. It adopted that result, but kept the rest of its chain, and signed the next result on top of it.
  A result needs all three signatures on one hash.
- **Fix:** A group that adopts an entry discards the entries that it has chained to another hash, and signs them again. Its seals and votes stay.
  The discarded signatures cover a previous hash that this ledger does not have, so they complete no entry of it.
- **Limit, by reading:** It does not repair a Raft snapshot of a group that had already stalled under 0.2.0.
- **Tests:** `group_with_old_disks_signs_again_what_it_chained_to_the_failure_of_a_result`, `single_restored_group_waits_for_a_stopped_group_if_the_third_has_old_disks` and `reproductions/operator/old-disks-keep-diverged-entries.py`.
