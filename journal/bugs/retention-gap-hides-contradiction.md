# A contradicted gateway that started late raised no alarm

- **Found by:** An independent model that followed the leads of a review.
- **Symptom:** A gateway that a checkpoint had ignored started after the nodes' retention. It followed the ledger, and served epochs as published that the others served as failed.
- **Cause:** The entry after a gap has a `previous_hash` that nothing can check, and no later entry tells of the checkpoint.
- **Fix:** Nodes never delete a checkpoint's entries. The last result of a contradicted gateway lies within the checkpoint, so the gateway gets the entry that does not continue it. A contradicted ledger skips no gap.
- **Rejected:** Keeping only a checkpoint's last entry. Its hash cannot be compared with an earlier one of the gateway.
- **Cost:** A node keeps about 1 kB for each epoch of a checkpoint for ever. A process with an empty disk skips one more gap for each checkpoint. Entries that 0.4.0 has already deleted stay lost.
- **Test:** `contradictions::contradiction_is_reported_after_the_retention_of_the_nodes` in the simulation's `ledger` tests.
