# The first epoch after a long outage skipped the warm-up

- **Found by:** An independent model that tested the detector.
- **Symptom:** After two hours without records, 500 steady time servers were published for as long as they sent.
- **Cause:** A silent feed expired only at a close. A stopped gateway closes no epoch, and the first record renewed the feed.
- **Fix:** The gateway and `replay` tell the detector the open epoch before its first counts, and the feeds expire then.
- **Test:** `first_epoch_after_a_long_outage_is_a_warm_up`.
