# Restored groups failed a result that the intact group had signed

- **Found by** an independent model that checked the fixes of the core.
- **Symptom:** the links to group c failed between its signature of a result and the arrival of the others. Groups a and b then lost their disks,
  while the gateways were down. They signed the published epoch again, as failed.
- **Cause:** a group that had run throughout counted as having the newest ledger.
- **Fix:** a group that has signed a result beyond its ledger says so, and restored groups then wait for every gateway.
- **Cost:** in that case a missing gateway needs `sodalis group confirm-restore`.
- **Test:** `restored_groups_wait_for_the_gateways_if_the_third_has_signed_a_further_result`, and `reproductions/core/signed-result-is-failed-after-restore.py`.
