# A gateway was healthy while its ledger had stopped

- **Found by** an independent model that reviewed the design.
- **Symptom:** by reading: `/healthz` was 200 with an overdue head, or one in the future.
- **Cause:** no check looked at the outcome.
- **Fix:** the problem `ledger_stalled`.
- **Test:** `ledger_that_stops_at_an_overdue_epoch_is_critical`. A head in the future has none.
