# The ledger stalls if a group stops after the other two have committed

**Open.**

- **Found by** the [review of faulty parties](faulty-parties.md), and reproduced by an independent model that checked clients' histories.
- **Symptom:** no entry for that epoch or any later one until the group returns.
- **Cause:** a group that has voted never aborts, and two equal commits justify neither entry.
- **What no fix can change:** once two groups have signed the result, the third may have completed it and shown it to a gateway. A failure would then be a second entry.
- **What could be narrowed:** the time before they sign. A plain timeout is wrong: one group signs the failure while the other two sign the result, and no entry ever
  gets enough signatures. The two groups would each have to sign a release, withdrawn if the other has already signed the result, and two releases would justify the failure.
  That changes the ledger's format and the model check, and was not built.
- **Test:** `epoch_ends_although_a_group_stops_after_the_other_two_have_committed` in `sodalis-simulation/tests/data_plane/storage.rs`, expected to fail.
