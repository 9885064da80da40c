# A restarted gateway reported its allowlisted sources for one epoch

- **Found by:** An independent model that checked clients and connectors.
- **Symptom:** The epoch of a restart released a source that `allowlist add` had exempted.
- **Cause:** The stored allowlist reached the intake after its start, and applied only from the next close.
- **Fix:** A changed allowlist applies at once, also to the open epoch's records.
- **Cost:** None.
- **Test:** `allowlist::earlier_records_of_an_allowlisted_host_add_to_no_vote` in `sodalis-detect`.
