# A backup with a version that was refused later could not be extended

- **Found by:** An independent model that checked the operator's tools.
- **Symptom:** `backup` failed after 60 s without progress, and saved no result from that version's first epoch on.
- **Cause:** The longer of the saved and the process's history won, and `backup` never withdrew a version.
- **Fix:** A backup keeps its history as a process does. It withdraws a version on an entry that all three groups signed without it, from
  its gateway or the groups, and takes none that its entries contradict, as from a stopped gateway. For connections, the saved history counts as an installed one.
- **Cost:** Without a running gateway that has withdrawn the version, the withdrawal takes a few seconds.
- **Test:** `backup_withdraws_a_refused_version_and_restores` in `crates/sodalis/tests/cluster/restore.rs`, and `reproductions/operator/backup-keeps-refused-version.py`.
