# `since` answered 410 although nothing was missing

- **Found by** an independent model that checked the connectors.
- **Symptom:** 410 for a time 4 s ago, and for the last id of a complete read.
- **Cause:** both positions were at an open event in the compacted part of the log.
- **Fix:** the log stores the time of the newest deleted event, which decides for `since`, and never deletes its newest batch.
- **Test:** `reader_resumes_in_a_compacted_log_unless_it_needs_a_deleted_event`.
