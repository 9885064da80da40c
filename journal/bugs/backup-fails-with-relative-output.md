# The manual's backup command failed on a new directory

Found by an independent model that checked the guards.

**Symptom.** `--output backup` ended with `No such file or directory`, unless the gateway had an allowlist.

**Cause.** `create_directory_durably` synced the parent of a relative path, which is the empty path.

**Fix.** It makes the path absolute.

**Cost.** None.

**Test.** `directory_with_a_relative_path_is_created_and_has_one_user`.
