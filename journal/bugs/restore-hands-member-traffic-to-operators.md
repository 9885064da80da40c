# The restore runbook gave a member's traffic to the operators

- **Found by:** An independent model that tested privacy.
- **Symptom:** The runbook copied "any party's backup" to every node. A member's has its floods, its allowlist and the sources that it has reported.
- **Cause:** One directory holds both the results and the member's own data, and no command separated them.
- **Fix:** The runbook uses an operator's backup, or the output of `recovery export`, which copies only the ledger and the configuration history into an empty directory.
- **Rejected:** Moving the member's files into another directory, which would break the restore of a gateway by a plain copy. A refusal by `recovery restore` would come after the copy has left the member.
- **Cost:** One more command when only a member has a backup.
- **Test:** `runbook::runbook_restores_all_groups_without_a_second_result_or_a_dropped_submission` in the `cluster` tests runs the runbook's export on a member's backup, lists every file of it, and restores from it.
