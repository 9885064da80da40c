# Groups that were restored from an old backup signed a second history

Found by an independent model that checked the fixes of backups and restores.

**Symptom.** Two or three groups were restored from a backup that ended before the oldest result that the running
processes retained. They signed every epoch since the backup again, and no gateway got another result.

**Cause.** A follower skipped a gap only if two groups had passed it, which the restored ones never did. A gateway
uploaded its results only if it had the node's next entry.

**Fix.** After a stall of 20 s, a group that answers without any entry confirms the gap. A gateway that lacks the node's
next entry waits 1.5 s for one that has it, and then uploads across the gap, to every node.

**Cost.** Two restored groups resume 20 s later. A faulty member can make a node that lags by two or more entries skip
some, until the next backfill, at most 5 minutes later. If no gateway has the next entry, the first to upload decides
where the groups' results resume, although another may retain earlier ones.

**Test.** `gap_is_skipped_if_the_other_groups_have_lost_their_ledgers`,
`gateway_returns_its_results_to_groups_that_end_before_its_retention` and
`gateway_with_the_next_result_of_the_groups_uploads_first` in `crates/sodalis-simulation/tests/ledger/refill.rs`.
