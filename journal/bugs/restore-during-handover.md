# A restore during the replacement of one of three groups stopped the ledger

- **Found by** an independent model that tested recoveries.
- **Symptom:** `recovery apply` answered that a failed entry needs 3 signatures, whoever had signed.
- **Cause:** the epochs before the successor's start count only the lost operator's key, and two signatures sufficed only in the checkpoint that recorded the handover.
- **Fix:** a checkpoint that starts between that entry and the successor's first epoch names the same replaced group. The rule for verifying entries has not changed, so 0.4.0 accepts them.
- **Cost:** in that state, the signers need 0.4.1, because 0.4.0 computes another fingerprint.
- **Test:** `two_operators_sign_a_second_checkpoint_only_until_the_successor_starts`, and `restore_at_any_epoch_of_a_pending_handover_leaves_the_signers_of_a_checkpoint` in the model check, which finds the stall under the old rule.
