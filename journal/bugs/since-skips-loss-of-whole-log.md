# `since` skipped the loss of a whole log after a later loss

- **Found by** an independent model that reviewed [the fix for earlier losses](since-skips-earlier-loss.md), with a test of the log.
- **Symptom:** after the loss of the whole log, a time among its events got 410, and 200 after the next loss.
- **Cause:** an earlier loss showed only as a jump of the ids, and there is none before the first event.
- **Fix:** the log stores a loss before its first event separately.
- **After a restore,** 0.3.0 forgot that loss, because a backup had only the events. From 0.4.0, a backup's snapshot has the periods of all losses. A backup without a snapshot refuses every time before its first event.
- **Tests:** `time_in_a_loss_of_the_whole_log_is_refused_after_a_later_loss`, `time_in_a_loss_of_the_whole_log_is_refused_after_a_restore`.
