# A sampling interval that was announced once expired

- **Found by:** A review of the changes since 0.2.0.
- **Symptom:** After 90 minutes, the floods of an exporter that announces only at its start were N times too small.
- **Cause:** [The expiry](stale-sampling-interval.md) also applied without a known refresh period.
- **Fix:** Only the intervals of an exporter that has repeated them expire. Changed values, and gaps of over 31 minutes, are no repetition.
  The template file stores which exporters repeat.
- **Cost:** One more list in the unreleased format 3. An exporter that silently stops sampling before its third announcement keeps its interval, as in 0.2.0.
- **Test:** `options_lifetime::interval_that_is_announced_only_at_the_start_or_at_a_change_never_expires`,
  `periodic_interval_expires_if_it_is_not_announced_after_a_restart` in `sodalis-flow`.
