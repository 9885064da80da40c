# A removal by policy had the reason `expired`

- **Found by** an independent model that checked the connectors.
- **Symptom:** after a restart with a new allowlist, for a source that had been listed for longer than `expiry_seconds`.
- **Cause:** extensions of an expiry were only in memory.
- **Fix:** each commit stores all expiries as one compressed value.
- **Rejected:** rewriting each open event, which is 15 MB for 50,000 entries.
- **Test:** `removal_of_an_extended_entry_after_a_restart_has_the_reason_policy`.
