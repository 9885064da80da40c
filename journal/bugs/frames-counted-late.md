# The simulation counted a collector's frames in the wrong period

- **Found by** seed 9300080 of `mixed`: 507 frames in 10 s, against a bound of 505.
- **Cause:** The test, not the product. Frames that had waited for a connection during an isolation counted when they left, in the next period.
- **Fix:** A frame counts when the collector issues it, even if it never leaves. The bound is unchanged.
- **Test:** That seed.
