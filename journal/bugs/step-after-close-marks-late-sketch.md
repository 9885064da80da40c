# A step of two groups' clocks after a close marked the members with late sketches

- **Found by:** The manual's known issues.
- **Symptom:** Two groups stepped by 300 ms, 100 ms after a close. A gateway whose sketch took 700 ms was partial for the closed epoch, although it had all its records. So the mark also depended on the member's load.
- **Cause:** The gateway judged whether it had closed in time when its header left, by the groups' latest answers.
- **Fix:** If the first two answers after the close both agree with it, the close is confirmed. Otherwise the gateway judges at the header, as before, so that one faulty group cannot hide a late close.
- **Cost:** None. A step that the gateway follows before its header leaves still makes it abstain.
- **Open:** A step before those answers looks like a stop of both of the gateway's clocks before the close. `step_of_two_groups_clocks_just_after_a_close_marks_no_member_in_the_closed_epoch` is expected to fail.
- **Test:** `step_of_two_groups_after_a_confirmed_close_does_not_mark_a_late_sketch`.
