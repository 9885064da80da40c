# No full restore worked across an abandoned proposal

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** the nodes stayed at version 1, and waited for all gateways without end.
- **Cause:** a proof was appended one version at a time, and no history may end in an abandoned one.
- **Fix:** its versions are appended together.
- **Cost:** none.
- **Test:** `restored_groups_take_a_version_that_abandons_a_proposal`, and `reproductions/operator/restore-before-abandoned-proposal.py`.
