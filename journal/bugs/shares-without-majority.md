# A node without a majority never deleted shares

- **Found by** an independent model that checked the guards.
- **Symptom:** the surviving node of a group grew by 1.1 MiB for each submission, and kept the share files of epochs that its ledger had as final.
- **Cause:** deletion followed the Raft state only, which cannot advance without a majority.
- **Fix:** it also follows the ledger. A node that gets no entry deletes shares that are past the vote deadline on both its group's clock and its monotonic one. Sessions, checks and copies end with the deletion.
- **Cost:** none.
- **Test:** `node_without_a_majority_deletes_the_shares_of_an_epoch_that_has_ended` in `sodalis-simulation/tests/data_plane/storage.rs`.
