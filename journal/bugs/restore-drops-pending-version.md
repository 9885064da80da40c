# A full restore dropped the pending version

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** a removed member went on contributing.
- **Cause:** the installed file was offered only when it changed, and that ended at its first started version.
- **Fix:** a node offers it again whenever its history changes.
- **Cost:** none.
- **Test:** `restored_groups_take_the_pending_version_after_the_one_that_has_started`, and `reproductions/operator/restore-drops-pending-version.py`.
