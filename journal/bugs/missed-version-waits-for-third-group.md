# Two groups that had missed any version finalized nothing without the third

- **Found by** an independent model that checked the fixes of the core. It was a regression of `version-installed-while-stopped.md`.
- **Symptom:** a version that changed only a threshold started during an outage. Two groups returned, and failed no epoch until the third did.
- **Cause:** they waited after every missed version, although only a new signing key invalidates their failed entries.
- **Fix:** they wait only while the installed file has such a key, and check that again in each round.
- **Cost:** none. After a missed rotation, results still wait for the third group.
- **Test:** `two_groups_that_have_missed_a_version_without_new_keys_fail_epochs_without_the_third`, and `reproductions/operator/missed-version-waits-for-third-group.py`.
