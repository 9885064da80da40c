# `status` and `backup` used a version that their node had refused

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** Both failed on a healthy consortium, and the backup kept that version.
- **Cause:** They took the longer of the installed and the stored history.
- **Fix:** They start from the stored one, and take further versions from the groups. Without a data directory they still start from the installed file.
- **Cost:** None.
- **Test:** `tool_uses_the_accepted_history_without_a_version_that_is_only_installed` in `crates/sodalis/src/administration/connection.rs`.
