# Restored groups did not wait for a member that had joined since their backup

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** an epoch that its gateway had served as published was signed again as failed.
- **Cause:** only the members of the restored history were awaited.
- **Fix:** so are those of the installed file.
- **Cost:** a member of a refused version in that file delays a restore until `group confirm-restore`.
- **Test:** `restored_groups_wait_for_a_member_that_has_joined_after_the_backup`, and `reproductions/operator/restore-ignores-added-member.py`.
