# Only a leader's installed file made groups wait for a missed key rotation

- **Found by:** A review of the wait for the third group.
- **Symptom, by reading:** Two groups that had missed a rotation could fail epochs with the old key, which the third refuses, if only followers had the new file.
- **Cause:** `may_lack_group_key` read the leader's file, but an operator need install a version on one endpoint only.
- **Fix:** Each node's inventory has that flag, and a leader waits for every group if any has set it.
- **Cost:** One byte in the inventory.
- **Test:** `key_rotation_in_the_file_of_any_one_node_splits_no_groups`.
