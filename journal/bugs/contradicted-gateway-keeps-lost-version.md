# A repaired gateway kept a version that the checkpoint had lost

- **Found by:** An independent model that followed the leads of a review.
- **Symptom:** After its `ledger` had been moved away, as the runbook says, a contradicted gateway refused every entry from the lost version's first epoch on.
- **Cause:** The version stayed in the data directory's `consortium.toml`, and a history never shrinks.
- **Fix:** A contradiction is noted in `contradiction.txt`. A start with that file and without `ledger` sets the stored history aside, and takes the versions from the groups.
- **Rejected:** Discarding the history whenever `ledger` is absent, which would forget revoked keys. Discarding a version whose entry the checkpoint has failed, because a group may have kept that version.
- **Cost:** As with an empty data directory, the installed `consortium.toml` must be recent enough to reach a group.
- **Test:** `contradictions::version_of_a_contradicted_ledger_is_discarded_with_that_ledger` in the simulation's `ledger` tests.
