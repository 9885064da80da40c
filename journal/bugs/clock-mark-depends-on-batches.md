# The mark after a forward step of the wall clock depended on the listener's batches

- **Found by** an independent model that tested [the fix for suspensions](suspension-moves-votes.md).
- **Symptom:** two gateways' wall clocks stepped by 110 ms, 3 ms before a poll of the groups. The idle member was partial, and the flooded one was not.
- **Cause:** the time is uncertain only until the groups answer. A listener saw that state only if it read a batch meanwhile, and traffic sets the times of its batches.
- **Fix:** the listener also reports a gain of the wall clock of over 100 ms between two of its own readings.
- **Cost:** every such step now marks the member, instead of nearly every one.
- **Later:** a step back marked only with a backlog, which has [its own fix](backward-step-mark-shows-backlog.md).
- **Test:** `mark_after_a_forward_step_of_the_wall_clock_does_not_depend_on_the_interval_of_the_batches`.
