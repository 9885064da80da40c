# A key rotation during an outage of two groups split the groups

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** the two refused the version at their start, and signed failures with the retired key, which the third group and all gateways refused. Results never resumed.
- **Cause:** a node whose ledger was behind took a started version only from two groups.
- **Fix:** one group suffices if the node's installed file has the version. Groups that restart with a new group key in that file sign no failure until the third has answered.
- **Rejected:** withdrawing the version on failed entries, which one group and a retired key could sign.
- **Cost:** in that case results wait for the third group. A faulty group can make a stale node take a refused version from its installed file, until the node reads an entry that contradicts it.
- **Test:** `key_rotation_that_is_installed_while_two_groups_are_down_splits_no_groups`, `reproductions/operator/version-installed-while-stopped.py` and `version-starts-during-restore.py`.
  A test that required the refusal with the file now requires it without: `node_without_the_file_takes_a_started_version_only_from_two_groups`.
