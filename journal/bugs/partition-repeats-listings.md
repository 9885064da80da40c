# A partition announced every expired source again

- **Found by** an independent model that tested the outputs.
- **Symptom:** a source that expired while the gateway was cut off had the events listed, expired, listed, expired.
- **Cause:** the running gateway recorded the expiry by its clock. The lists that it later derived for the missed epochs still had the entry.
- **Fix:** the list of a missed epoch adds an entry only if that epoch has released it, or if it has not expired yet.
- **Cost:** an entry that only moved up under `max_entries` during the gap, and has expired since, gets no events.
- **Test:** `source_that_expires_during_a_partition_is_not_listed_again` in `crates/sodalis/tests/gateway/missed_changes.rs`.
