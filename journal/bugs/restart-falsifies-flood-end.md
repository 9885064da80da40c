# A restart falsified a flood's duration and peak

**Fixed.**

- **Found by** an independent model that tested the outputs. After a restart, `own_flood_ended` repeated the values of the flood's first epoch.
- **Cause:** the store kept a flood only as it had been announced.
- **Fix:** each epoch merges the flood into the stored one, and the end is announced from that.
- **Cost:** one more commit to the store in each epoch of a flood. The status [followed later](restart-shortens-flood-in-status.md).
- **Test:** `end_of_a_flood_has_the_period_and_peak_of_all_processes` in `sodalis-history`.
