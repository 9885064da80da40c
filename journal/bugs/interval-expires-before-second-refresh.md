# A sampling interval expired between two punctual announcements

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** A flood had votes in 0 of 25 epochs of a capture that began 80 s before an announcement. A restarted collector did the same.
- **Cause:** [The expiry](stale-sampling-interval.md) took the time from the restart, or from the capture's start, to the first announcement for the period.
- **Fix:** Only gaps between announcements count, and a single gap is no period.
- **Cost:** An interval that was announced only twice [does not expire](single-announcement-expires.md).
- **Test:** `options_lifetime::time_from_a_restart_or_to_an_extra_announcement_is_no_period` in `sodalis-flow`.
