# The blocklist and the history skipped epochs after a slow refill

- **Found by** an independent model that checked backups.
- **Symptom:** after a refill of over 30 s, listed sources were not blocked, and `explain` said "never released".
- **Cause:** each consumer gave up on a body after 30 s, while the ledger fetched the newest first.
- **Fix:** consumers wait until the body arrives or no group has it. A wait of 30 s is the problem `result_awaited`. A body that is gone makes the list stale until its epoch expires, and is `missing` in the history. The history is also written at least every quarter of the retention, because a restart repeats its pending epochs from the ledger.
- **Cost:** one body that does not arrive stalls the list, for at most `expiry_seconds`.
- **Test:** `slow_download_delays_the_list_and_the_history_but_skips_no_epoch`, `restart_repeats_only_retained_epochs_and_keeps_the_missing_periods`.
