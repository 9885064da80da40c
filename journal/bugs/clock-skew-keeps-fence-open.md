# With one of four groups down, a clock error kept restarted groups fenced

**Fixed.**

- **Found by** an independent model that tested the core.
- **Symptom:** after a power loss, three of four groups returned, and the clocks of one were 2 s behind. No epoch got an entry until those clocks were corrected.
- **Cause:** while one group had not answered, a restart's time counted as confirmed only if all other groups agreed within 1 s. That is needed for two answers, but not for three.
- **Fix:** of three answers, the latest counts if the second latest is within 1 s of it, and otherwise the median. One faulty group can move neither by over 1 s.
- **Rejected:** the latest answer within 20 s. A faulty group could then have fenced an honest one for two more epochs.
- **Cost:** none. Among three groups, two answers must still agree.
- **Tests:** `three_of_four_groups_resume_after_a_restart_although_one_has_wrong_clocks`, and `one_wrong_clock_never_moves_the_confirmed_time`, which demanded the stall for four groups.
