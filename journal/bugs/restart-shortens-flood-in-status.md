# A restart shortened a flood in the status

- **Found by** the test that compares all outputs with the sent traffic.
- **Symptom:** after a restart, the status and the dashboard dated a running flood from the restart. If its next record was still to come, they said "Not flooded".
- **Cause:** only the store had the floods of the earlier process.
- **Fix:** the table in memory reads them once, and merges each into the flood that continues it. Until all have continued or ended, `is_known` is false.
- **Cost:** a gateway that starts without the groups or its store says "Unknown" for 80 s.
- **Test:** `flood_that_spans_a_restart_is_reported_as_sent` and `absence_of_floods_is_unknown_until_that_of_an_earlier_process_has_ended` in `crates/sodalis/tests/gateway/flood_accuracy.rs`.
