# A ledger that was replaced while in use moved `latest` back

- **Found by** an independent model that checked the core.
- **Symptom:** a healthy gateway served old results as the latest, and 404 for final epochs.
- **Cause:** it had caught up once it reached the heads of its start. With unsaved entries, the new file also had a gap that readers skipped.
- **Fix:** the ledger drops its unsaved entries and refills in order, and the gateway has not caught up until the old head is reached.
- **Cost:** 503 during the refill.
- **Test:** `database_that_is_damaged_while_in_use_is_refilled_without_a_gap`, and `reproductions/core/ledger-refill-moves-latest-back.py`.
