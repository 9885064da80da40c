# The ledger stopped if one of three groups could not store a result

- **Found by** an independent model that tested the agreement, with file systems that had no free inode.
- **Symptom:** no entry at all until the disks were repaired, although each group had a leader.
- **Cause:** two groups had endorsed the result, and the third an abort, so both outcomes were valid. Every leader proposed the result, which the third group could not prepare.
- **Fix:** a leader prefers a valid failure once the endorsement deadline has passed, every group has had a view, and a quorum has been in contact for 10 s. The last condition lets a group that returns from an outage fetch the result first. Which values are valid has not changed, so 0.4.0 accepts these proposals.
- **Rejected:** alternating the two outcomes by view. Views last 8 s by then, so the failure would miss the limit of 30 s.
- **Still open:** if the third group's log stops too before its abort, that is the [stall of three groups](ledger-stall.md).
- **Tests:** `epochs_fail_on_time_while_one_of_three_groups_cannot_store_results`, which failed before the fix, and `no_impairment_of_one_group_stalls_the_ledger` in the model check, which finds the stall under the old rule.
