# A leader proposed entries without effect in a loop

- **Found by** the simulation's bound on calls, in a new test of staggered starts.
- **Symptom:** 6,000 Raft appends in the 6 s after a restart.
- **Cause:** the guard against second results withheld the first failed entry of a batch, and kept the later ones, which need it.
- **Fix:** it withholds those too.
- **Cost:** none.
- **Test:** `two_groups_that_start_first_with_clocks_ahead_spend_no_future_epoch`.
