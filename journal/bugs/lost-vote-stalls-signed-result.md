# A group that lost its vote stopped the ledger

- **Found by** an independent model that reviewed the [fix for diverged entries](old-disks-keep-diverged-entries.md).
- **Symptom:** Group a votes to commit, and b and c sign the result. All voters of a stop before it signs, and return with empty or old disks. The epoch never becomes final.
  `reproductions/core/lost-vote-stalls-signed-result.py` gave no result for 60 s in its one run. Its control missed the time window twice, so that run's cause is unconfirmed.
- **Cause:** Group a now aborts. The result lacks its signature, and the failure lacks a second one.
- **Rejected, by reading:** To sign a result that both others have signed. Group a may already have signed the failure, which a faulty group could complete, so the epoch would have two entries.
- **Fix:** The [agreement protocol](../agreement.md) of 0.4.0. Group a follows the lock that the others relay, and fetches the body from them.
- **Test:** `group_that_has_lost_its_vote_completes_the_result_that_the_others_have_signed`.
