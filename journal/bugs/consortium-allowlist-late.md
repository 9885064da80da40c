# A version's allowlist applied one epoch late

- **Found by:** An independent model that checked administration.
- **Symptom:** The version's first epoch released a newly allowlisted source, and omitted a removed one.
- **Cause:** The detector filters records as they are merged, and got an epoch's settings only at its close.
- **Fix:** The merger applies the open epoch's settings before each batch, preparation and close.
- **Cost:** None.
- **Test:** `settings::allowlist_of_a_version_applies_to_exactly_its_epochs` in `sodalis-collector`.
