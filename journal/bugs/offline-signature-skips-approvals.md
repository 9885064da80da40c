# An offline signature skipped the members' approvals of a handover

- **Found by:** A review of the known limits.
- **Symptom:** `recovery sign --offline` signed the replacement of one of three groups although no group had counted the approvals, so two operators could replace each other.
- **Cause:** The offline machine could not tell whether `recovery accept` had run.
- **Fix:** `accept` writes a file beside the checkpoint. Without it, `sign --offline` refuses a checkpoint that records a version, and says what any other one gives up.
- **Rejected:** Refusing every checkpoint without the file. An operator whose nodes are all down must be able to sign, and a result that only those nodes have cannot be kept.
- **Cost:** That file must be copied to the offline machine.
- **Test:** `runbook::runbook_hands_a_lost_group_of_three_to_a_successor` in the extended `cluster` tests.
