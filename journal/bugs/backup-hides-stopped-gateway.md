# A member's backup let a checkpoint fail published epochs

- **Found by:** An independent model that tested backups and recovery.
- **Symptom:** After a restore of all groups, only a stopped gateway had the newest results. Its periodic `backup` ran, and `recovery propose` then succeeded without `--ignore-member`.
- **Cause:** A node took every waiting poll with a member's certificate for the end of that gateway's ledger, and kept it for ever. A backup polls with that certificate.
- **Fix:** A backup's polls do not wait, so no node of either release records them. A recorded poll expires 8 s after its end, so a gateway that has stopped is `not connected` again.
- **Rejected:** A new field in the request. Nodes of 0.4.0 would drop it.
- **Cost:** A backup gets no attached bodies, and downloads them separately. The `backup` of 0.4.0 still counts as its gateway, for at most 23 s.
- **Test:** `follower::node_lists_only_the_ledger_of_a_running_gateway` in the simulation's `ledger` tests.
