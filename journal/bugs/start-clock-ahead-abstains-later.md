# A start with the clock ahead caused a second abstention

- **Found by** an independent model that checked members.
- **Symptom:** 40 s after a start with the clock 40 s ahead, the healthy member abstained.
- **Cause:** the first synchronization counted as a step, and the time before it lay in the future.
- **Fix:** the scheduler closes and signs nothing before the synchronization, which is then no step. A step back concerns only the epoch after it.
- **Cost:** none. The member now contributes, as partial, in the epoch of such a start.
- **Test:** `wrong_clock_of_the_gateway_or_of_one_group_moves_no_upload` in the simulation, which used to expect the first abstention. It still passed without the wait for the synchronization, so `gateway_closes_no_epoch_by_a_wall_clock_that_no_group_has_confirmed` was added.
