# Uploads grew by half after a fourth group was added

- **Found by** an independent model that tested configuration changes.
- **Symptom:** while a, b or c was the spare, a third of the gateways sent a whole sketch to all three primaries, until they restarted.
- **Cause:** the builder asked an uploader with the history of the gateway's start for the primaries, and so chose the seeded group among a, b and c.
- **Fix:** every use that depends on an epoch gets the uploader with the current history.
- **Test:** `added_group_as_a_primary_enlarges_no_upload`.
