# A contradicted backup was restored, and its results spread

- **Found by:** An independent model that tested backups.
- **Symptom:** After a checkpoint with `--ignore-member`, a group was restored from an older backup. A gateway with an empty disk took that backup's result for a failed epoch, and stopped.
- **Cause:** `recovery restore` ignored the backup's `contradiction.txt`, and a node that knew of a contradiction still served its entries.
- **Fix:** `restore` and `export` refuse such a backup, and such a node answers no request for entries. `backup` says to start a new directory.
- **Cost:** None. A backup that no later run has found contradicted is still accepted [unless a group with the checkpoint runs](lost-version-reaches-empty-processes.md), and its nodes serve it until they get the next entry.
- **Test:** `contradicted_backup_is_refused` and `contradicted_node_gives_its_results_to_no_follower`.
