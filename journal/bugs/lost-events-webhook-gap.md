# Webhooks were not told of a lost event log

- **Found by** an independent model that checked the connectors.
- **Symptom:** the receiver got `compacted: false`, and kept a removed source for good.
- **Cause:** the cursor was in the lost file, and a missing cursor meant a new webhook.
- **Fix:** the log records each loss, and a cursor from before it restarts with `compacted: true`.
- **Failed attempt:** a new log was allowed three unrecorded epochs like any other, so a young consortium's loss went unseen.
- **Cost:** a webhook that is added after a loss, or to a gateway that joins after the first results have expired, gets `compacted` in its first request.
- **Test:** `lost_event_log_is_reported_before_it_has_a_new_event`.
