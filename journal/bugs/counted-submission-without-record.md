# A counted submission had no record

- **Found by** an independent model that checked the core.
- **Symptom:** a gateway that was killed between its upload and its first fsync answered 404 for an epoch that lists it.
- **Cause:** the upload does not wait for the disk, whose latency may depend on traffic.
- **Fix:** the API derives the record from the entry: `pending`, `included`, and with the loss `record_lost`, because its receipts and causes are unknown.
  It does so only if the data directory is older than the epoch and has no damaged record for it. Otherwise an `acknowledged` record could become `pending`.
- **Rejected:** a write before the header, which a slow or full disk would turn into a late upload.
- **Cost:** the file `first-epoch-v1.json`, and a new cause. A submission that was not counted still has no record; it was never shown as acknowledged.
- **Test:** `submission_has_a_record_after_a_crash_before_its_first_write` in `sodalis-simulation/tests/gateway/outbox.rs`.
