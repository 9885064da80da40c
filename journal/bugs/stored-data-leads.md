# Smaller faults of stored data

Found by independent models, by reading or in single runs.

**Symptom.**

- Retention freed nothing on a full disk, because it first needed a commit.
- Only redb's lock, which a write error releases, kept a second process out of a data directory. A second backup deleted
  temporary files before it took that lock.
- A backup could replace its `consortium.toml` with a shorter one.
- A gateway with an empty disk answered that it had not submitted for an epoch that lists it.
- `verify` accepted a second, unverified signature of one group.

**Fix.** Bodies are deleted before entries. Gateways, nodes and backups lock the directory itself. A backup extends its
saved history. The answer says only that there is no record, and names no abstention if the entry lists the member. The
same holds after a crash between the upload and the first write, whose receipts and losses remain unknown. A repeated
group is refused.

**Cost.** None.

**Test.** `retention_frees_space_on_a_full_disk`, `directory_with_a_relative_path_is_created_and_has_one_user`,
`gateway_with_an_empty_disk_denies_no_submission_that_the_result_lists`,
`whitespace_is_ignored_and_a_partial_result_is_an_error`. The shorter `consortium.toml` has no test.
