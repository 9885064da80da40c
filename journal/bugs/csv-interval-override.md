# `sampling_interval` scaled nfdump's CSV twice

- **Found by:** An independent model that checked flow formats.
- **Symptom:** One sample counted as 1,000, and gave flood votes.
- **Cause:** The setting disabled the inference of nfdump's factor.
- **Fix:** The factor is always inferred and divided out.
- **Cost:** The setting no longer disables that inference.
- **Test:** `file_variants::configured_interval_replaces_the_factor_of_nfdump` in `sodalis-flow`.
