# A clock that was behind hid a rollback

- **Found by** an independent model that checked the core.
- **Symptom:** two groups returned from old disks, one with clocks 60 s behind, and acknowledged submissions were excluded from a withheld epoch.
- **Cause:** the restart was dated once, by the first time that the leader had. Its seal then counted as complete.
- **Fix:** the starts are dated by the latest plausible time, with the lag behind both other groups. A later date repeats the search for
  final entries. A restarted group builds no manifest before both other groups have told their times.
- **Rejected:** the latest time of any group, because one group's fast clocks would then fail epochs for as long as they were ahead.
- **Limit:** if two groups are equally behind, nothing corrects either.
- **Cost:** none without a restart. After one, the first manifest may wait a second for a poll.
- **Test:** `clocks_that_are_behind_hide_no_loss_of_acknowledged_submissions`, and `reproductions/core/slow-clock-hides-rollback.py`.
