# `recovery apply` reported success for a checkpoint that the ledger had passed

- **Found by:** A review of the code.
- **Symptom:** The command printed `the ledger continues`, although the ledger had other outcomes for the checkpoint's epochs.
- **Cause:** A ledger skips the entries before its head.
- **Fix:** The command compares the ledger's entry of the checkpoint's last epoch with the checkpoint.
- **Cost:** One more request.
- **Test:** `runbook::runbook_restores_all_groups_without_a_second_result_or_a_dropped_submission` in the `cluster` tests.
