# A flood's rate dipped in the epoch after its rise

- **Found by** an independent model that reviewed the decoders, with `reproductions/formats/flood-has-gap-after-rise.py`.
- **Symptom:** at an active timeout of 9 s, a flood's second epoch had a fraction of its rate.
- **Cause:** a rise [counts at once](short-active-timeout.md), but its time was still carried to the next epoch, which then deferred its own record.
- **Fix:** only the time of deferred packets is carried.
- **Test:** `epoch_after_a_rise_keeps_its_whole_record` in `sodalis-detect`.
