# The period of an abuse report followed the last packet after a repeated vote

- **Found by** two independent models that tested real processes.
- **Symptom:** `last_active_after` was up to minutes after a slow scanner's last packet, so it could name the wrong customer.
- **Cause:** it subtracted one slow window from the release, but a repeated vote follows its turn by 160 s for each epoch without a result.
- **Fix:** the export follows the chain of such epochs back through the ledger, and subtracts its length too.
- **Cost:** one read of the ledger for each epoch that has released an own slow scanner. Hosts whose own turn was that epoch get the longer period too.
- **Test:** `own_sources::activity_period_of_a_slow_scanner_starts_earlier_for_each_possible_repetition` in the `gateway` tests.
