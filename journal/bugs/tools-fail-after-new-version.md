# `status` and `backup` failed after any new configuration version

Found by an independent model that checked backups.

**Symptom.** On a machine without the gateway's data directory, both refused every newer entry.

**Cause.** They read the history only from local files.

**Fix.** They take versions from the groups with the process's own `VersionStore`, so a backup never contains keys that
the member has not approved. For such a version they name `sodalis consortium install`.

**Cost.** One more status query.

**Test.** `guide_deploys_and_changes_a_consortium_without_losing_an_epoch`.
