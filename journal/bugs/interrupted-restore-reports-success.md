# An interrupted restore could be reported as complete

- **Found by:** An independent model that tested backups and recovery.
- **Symptom:** After `recovery restore --backup` had failed on a full disk, the repetition advised omitting `--backup`, and then printed `restored` for a partial ledger.
- **Cause:** The backup was copied in place, and a partial `ledger` was taken for a newer one.
- **Fix:** The copy is made under a temporary name, and renamed once it is complete.
- **Cost:** None.
- **Test:** `backup::restore::tests::failed_copy_leaves_no_ledger_and_can_be_repeated` in `sodalis`.
