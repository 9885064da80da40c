# A 15 s active timeout made a false flood

- **Found by** the project's own measurements of [long flows](../detection-thresholds.md#long-flows).
- **Symptom:** 80,000 packets a second were a flood in every third epoch.
- **Cause:** a record counts from the start of its epoch, so its last 5 s shared an epoch with the whole first 10 s of the next.
- **Fix:** that remainder moves to the end of the flow's next record (`long_flows.rs`).
- **Cost:** one hash table at the close, of the records with 8 or more samples that last 10 to 60 s. Timeouts below 10 s have [their own fix](short-active-timeout.md).
- **Test:** `active_timeouts.rs` in `sodalis-detect/tests/detection`, for each timeout from 10 to 60 s.
