# A damaged ledger silently cost up to an hour of trends

- **Found by** an independent model that combined damaged files, backups and restores. In two runs of one seed, the trends lacked 88 and 89 results that they had served.
- **Cause:** the totals of up to 360 epochs were in memory, and a start read their results from the ledger again. If that was damaged and no group retained them, they were skipped.
- **Fix:** the transaction of each epoch also stores that result's totals as one row. A start takes those rows for the results that the ledger lacks.
- **Rejected:** adding each epoch to its stored hour and day. It rewrites the totals of both in each epoch, and 0.4.0 would count those epochs twice after a rollback.
- **Cost:** one more row in each epoch's transaction, and one commit after a start. The name of an AS that only a lost result had is missing until it recurs.
- **Test:** `trends_keep_the_results_that_a_damaged_ledger_has_lost` in `sodalis-history`.
