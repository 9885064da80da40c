# The mark after a backward step of the wall clock showed a backlog

- **Found by:** The review of privacy, and left open by the [fix for forward steps](clock-mark-depends-on-batches.md).
- **Symptom:** The same step near a close made a busy member partial, and not an idle one.
- **Cause:** A step misdates only the datagrams that wait in the socket, and the mark followed their age.
- **Fix:** A step is judged as if the backlog were at least 1 s, which is what the default buffer holds at the stated capacity.
- **Cost:** A step of over 100 ms within 1 s of a close now marks an idle member too.
- **Open:** A backlog that spans a close extends the mark to the closed epoch, which an idle listener has confirmed already. A backlog of over 1 s extends it too.
- **Test:** `partial_mark_after_a_step_of_the_wall_clock_does_not_depend_on_traffic`, which was an expected failure, and `step_of_the_wall_clock_marks_the_same_epochs_with_any_backlog_of_the_open_epoch`.
