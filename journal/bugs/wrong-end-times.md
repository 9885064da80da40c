# Wrong end times put replayed records into distant epochs

- **Found by:** An independent model that checked flow formats.
- **Symptom:** An absurd `flowEndSeconds` made an absurd epoch without a warning. Of two `observationTimeMilliseconds`, the earlier one could count.
- **Cause:** The end was never compared with the export time, and a repeated element's last value counted.
- **Fix:** In a file, an end before 2000 or over a day after the export becomes the export time, with a warning. The later of two end times counts.
- **Cost:** None.
- **Test:** `file_variants::record_with_an_implausible_end_counts_at_its_export`, `later_of_two_observation_times_is_the_end` in `sodalis-flow`.
