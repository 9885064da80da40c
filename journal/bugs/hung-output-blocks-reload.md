# An output whose disk hung blocked every reload

- **Found by** the seeded test of transitions, once it had such disks.
- **Symptom:** the reload never ended, so no dry run reached the other outputs or the bouncers.
- **Cause:** it checked the outputs' directories without a timeout, under the lock of all reloads.
- **Fix:** as at a start, a check that gets no answer passes, here after 5 s.
- **Test:** `transition_model::consumers_equal_the_model_after_transitions_during_faults` in the `gateway` tests.
