# A gateway kept a refused key rotation after a long outage

- **Found by** an independent model that checked the fixes of the core.
- **Symptom:** only a member had installed the rotation, and its first 256 epochs failed. That gateway never got a result again.
- **Cause:** it searched one batch after its ledger's end for a result that contradicts the version, and could not verify the failed entries to advance.
- **Fix:** if that batch has no result, it searches the peer's newest batch.
- **Cost:** a second request in that case.
- **Test:** `gateway_withdraws_a_refused_key_rotation_after_any_number_of_failed_epochs`, and `reproductions/operator/refused-rotation-before-long-outage.py`.
