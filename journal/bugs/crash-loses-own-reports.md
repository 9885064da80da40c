# A crash raised the count of entries that only others have reported

- **Found by** the model that fixed the same for a stop.
- **Symptom:** after a crash, 600 entries were unreported instead of 100.
- **Cause:** all rows were one sequence, which was rewritten at an average of 10,000 rows an epoch.
- **Fix:** each epoch between two such saves appends its new and returning sources to a second sequence, which the next save empties. A failed write is repeated in the next epoch.
- **Cost:** one more commit in an epoch with new sources, once there are over 10,000 rows.
- **Test:** `dashboard::crash_keeps_the_own_reports_of_its_last_epochs` in the `gateway` tests.
