# Only the log said that a damaged store had lost trends

- **Found by** a review of the known issues.
- **Symptom:** after [a damaged page](damaged-page-discards-store.md), readers of events were told, but the status, the metrics and `diagnose` showed nothing.
- **Fix:** the problem `store_damaged` and its alert last until the operator deletes the corrupt file, also across restarts. It does not fail `/healthz`, because the gateway works.
- **Test:** `restarts::history_that_is_damaged_while_in_use_is_rebuilt` in the `gateway` tests.
