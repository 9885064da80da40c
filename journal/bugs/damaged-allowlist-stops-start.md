# A damaged allowlist stopped the start, and needed a backup

- **Found by:** A review of the known limits.
- **Symptom:** After one flipped bit, the member was absent until somebody restored or deleted the file.
- **Cause:** There was one copy, and starting without it would block what the operator had exempted.
- **Fix:** Each change first writes `allowlist-copy-v1.json`. A start takes it in place of a damaged file, and rewrites whichever of the two differs. The main file decides whenever it is intact or absent, so restores and release 0.4.0 need not know the copy.
- **Cost:** A second synced write for each change. The copy lacks the changes of release 0.4.0 until 0.4.1 has started once with an intact file.
- **Test:** `damaged_allowlist_is_replaced_by_its_copy` and `copy_follows_a_file_that_is_replaced_or_deleted`.
