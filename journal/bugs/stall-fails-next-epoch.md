# A stalled evaluation failed the next epoch

- **Found by** the analysis in [overload](../overload.md#slots-in-place-of-the-mode), and reproduced by an independent model that checked clients' histories.
- **Symptom:** an epoch that stalled for 18.5 s was published, and the next one failed with `overload` on idle cores.
- **Cause:** any wait of 7.5 s for the evaluation slot counted as overload.
- **Fix:** the wait starts again whenever no node of the group has made a step for 2 s.
- **Cost:** none measured; the `overload` scenario is unchanged.
- **Test:** `epoch_that_waits_behind_a_stalled_one_is_published` in `sodalis-simulation/tests/data_plane/storage.rs`.
