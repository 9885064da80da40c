# A contradicted group spread a version that the checkpoint had given up

- **Found by** an independent model that followed the runbooks on real processes.
- **Symptom:** group d was down while the others were restored from before a version, and published for 3 minutes. Within a second of d's return, every process had that version, with a first epoch in the past. Published results no longer verified, and no empty process caught up.
- **Cause:** a recorded version was taken from any one group, and from any gateway's upload, although the own ledger had another entry for the recording epoch.
- **Fix:** such a version needs two groups, like an unrecorded one. Only one group can be absent from a checkpoint. An upload adds none, and a contradicted node serves none, which protects processes without a ledger.
- **Rejected:** refusing such a version always. It stays in effect if the restored groups have it, and a gateway can get the checkpoint first.
- **Not covered** were processes without the checkpoint, files and backups. [A later fix](lost-version-reaches-empty-processes.md) has those.
- **Cost:** none measured; a ledger without a checkpoint never has such a version.
- **Test:** `version_whose_entry_the_own_ledger_has_failed_needs_two_groups`, `contradicted_node_gives_its_versions_to_no_empty_process` and `upload_adds_no_version_whose_entry_the_ledger_has_failed`.
