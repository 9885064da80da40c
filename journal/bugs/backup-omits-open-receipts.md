# A backup omitted the receipts of open epochs

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** a gateway was stopped after an acknowledgement and before the result. Restored from its backup, it answered 404 for that epoch.
- **Cause:** `backup` copied only the records of final epochs.
- **Fix:** it also copies the records in `outbox-v1/`, without the shares, and removes each once it has the final one. The restored gateway completes them.
- **Cost:** none.
- **Test:** `open_record_is_saved_without_its_shares_until_it_is_final`, and `reproductions/operator/backup-omits-open-receipts.py`.
