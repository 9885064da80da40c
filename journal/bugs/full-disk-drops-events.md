# A source that came and went while the log was unwritable had no event

- **Found by** an independent model that checked the connectors; the manual stated it for a stopped gateway.
- **Symptom:** no `source_listed`, and no mark of the gap.
- **Cause:** events were the difference between two lists, and the recorder skipped to the newest.
- **Fix:** the log stores the first epoch that its lists do not cover. Epochs that expired before a list covered them are replayed from the ledger.
- **Cost:** after a long stop, current events wait for the replay, and a consumer briefly holds sources that have expired. The replay emits no `source_changed`.
- **Test:** `source_that_expired_while_the_gateway_was_stopped_has_its_events`.
