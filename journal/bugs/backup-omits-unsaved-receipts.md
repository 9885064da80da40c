# A backup omitted the receipts of a gateway with a full disk

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** `backup` exited with 0, and the restored gateway lacked 8 of 9 acknowledged records.
- **Cause:** it copied files, and those records were in memory only.
- **Fix:** if the gateway reports `disk_failing`, it takes the missing records and alarms from the API, or fails.
- **Cost:** then one request for each retained epoch without a saved record.
- **Test:** `final_records_that_only_the_api_has_are_saved`, and `reproductions/operator/backup-omits-unsaved-receipts.py`.
