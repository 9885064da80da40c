# The rule for carpet bombing bypassed an override

- **Found by:** An independent model that tested the detector.
- **Symptom:** 300 time servers were published for sending 9% of its override to one address of a NAT pool.
- **Cause:** Traffic below its prefix's threshold counted in full against the default threshold of its /16.
- **Fix:** It counts as the same fraction of the region's threshold as it is of its prefix's.
- **Test:** `override_is_not_bypassed_by_the_carpet_rule`.
