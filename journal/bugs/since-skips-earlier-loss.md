# `since` skipped the events of an earlier loss

- **Found by** an independent model that checked backups, with `reproductions/operator/since-skips-events-after-restore.py`.
- **Symptom:** a time among lost events got 410, and 200 after the next restore. The consumer kept a source that had expired.
- **Cause:** the log compared the time with its newest loss only. A restore also forgot which events the retention had deleted between two backups.
- **Fix:** a time inside any jump of the ids is lost. A restore records the time of its backup's last gap as that of the newest deleted event.
- **Tests:** `time_in_a_loss_is_refused_after_a_later_loss`, `time_before_a_gap_in_the_backup_is_refused`.
