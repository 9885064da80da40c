# Restored groups believed a group that did not have the newest ledger

- **Found by** a model that followed a lead about `has_continued`, in the simulation.
- **Symptom:** Two groups were restored from a backup, and the third from a snapshot of the same age, while the gateways were down. They signed published epochs again.
- **Cause:** A restored group waited for no gateway once another group had any replicated state.
- **Fix:** A group also says whether most of its voters have started since its next epoch closed. If so, the restored ones wait for every gateway.
- **Cost:** If the intact group has restarted too, a missing gateway needs `sodalis group confirm-restore`.
- **Open:** A faulty group can still make that claim. To the others it looks exactly like an intact group, or its operator's `confirm-restore`, beside a gateway that is gone for good.
  A fix must therefore require two groups for both. It was not built: one restored group would wait for every gateway whenever another group is down. The fork needs two groups
  without their data, a faulty third, and every gateway with the newer results down.
- **Tests:** `two_restored_groups_wait_for_the_gateways_if_the_third_has_old_disks`, and `faulty_group_that_claims_the_newest_ledger_changes_no_result`, which is expected to fail,
  in `sodalis-simulation/tests/restore.rs`.

Restored groups no longer believe any claim. See [Explicit founding, and recovery by checkpoint](../recovery.md).
