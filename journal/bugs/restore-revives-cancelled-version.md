# Restored groups kept a version that was cancelled after their backup

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** they refused the gateways' proof of the replacement, and never continued.
- **Cause:** no single party may cancel a version that has started by the wall clock, because retired keys could sign that.
- **Fix:** it may if the node's installed file has the replacement. Before that has started, a gateway's entry withdraws the cancelled version.
- **Cost:** restored nodes need the current file.
- **Test:** `restored_groups_drop_a_version_that_was_cancelled_after_the_backup`, and `reproductions/operator/restore-revives-cancelled-version.py`.
