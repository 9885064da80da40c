# Groups from a snapshot without a published result signed epochs again

- **Found by:** An independent model that tested the [wait for gateways](old-disks-sign-epochs-again.md).
- **Symptom:** Nodes that started from an image of the fresh installation failed an epoch that they had published, while the gateways were down.
- **Cause:** The groups skipped the wait if their ledger had published nothing, and read that from the old disk.
- **Fix:** They skip it only if `group init` has run since the group last started. The replicated state has that flag, so a new leader knows it too.
- **Cost:** A new consortium of which several groups restart before five gateways run finalizes no epoch, until those gateways connect or its operators repeat `group init`.
- **Test:** `snapshots_without_a_published_result_change_no_result_while_the_gateways_are_down` and `new_consortium_that_restarts_without_gateways_continues_once_it_is_founded_again`.
