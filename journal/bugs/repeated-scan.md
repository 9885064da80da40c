# A repeated scan of used space was listed only three times

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A scan of the same targets each 400 s was missed from its fourth pass on.
- **Cause:** A target's record count never expired.
- **Fix:** A target keeps the times of its last four records.
- **Cost:** An attempt takes 36 bytes instead of 32.
- **Test:** `used_space::records_before_the_window_put_no_target_in_use`, in `crates/sodalis-detect/tests/detection`.
