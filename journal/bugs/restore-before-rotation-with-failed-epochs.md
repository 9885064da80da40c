# Groups restored from before a key rotation stopped if only failed epochs followed it

- **Found by:** An independent model that checked the operator's tools.
- **Symptom:** One group was down when a rotation started. All three then restored older backups, and finalized no epoch.
- **Cause:** They need the new key to verify the gateways' entries, and took a started version only with an entry that all three groups signed under it.
- **Fix:** A stalled process without such an entry sends the one at which the node's ledger ends. If it is valid only with further versions of the node's installed file,
  a group has signed with a key of those. The node treats that as one other group's offer, so a faulty group gains nothing, and a member cannot forge it.
- **Cost:** The response of `consortium.offer_version_proof.v1` also has the end of the ledger.
- **Test:** `restored_groups_take_a_rotation_under_which_every_epoch_has_failed`, `restored_groups_drop_a_cancelled_rotation_after_which_every_epoch_has_failed`
  and `reproductions/operator/restore-before-rotation-with-failed-epochs.py`.
