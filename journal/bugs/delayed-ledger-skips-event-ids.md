# A restart while results were delayed made event ids jump

- **Found by** an independent model that checked the core.
- **Symptom:** with epochs of 2 s and a group paused for 11 s, an intact disk was taken for an old one.
- **Cause:** the limit of three unrecorded epochs held only for the default timing.
- **Fix:** it follows from `vote_deadline_ms` and `epoch_seconds`.
- **Test:** `every_epoch_within_the_vote_deadline_may_be_unrecorded` covers the limit, and `reproductions/core/restart-in-ledger-delay-skips-event-ids.py` the restart.
