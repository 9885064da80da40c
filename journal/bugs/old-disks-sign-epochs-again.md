# Groups with old disks signed epochs again while the gateways were down

- **Found by:** A review of the known limits.
- **Symptom:** All groups started from undeclared snapshots while every gateway was down, and failed epochs that they had published.
- **Cause:** After a restart, a group fetched the results of whatever processes answered, which could be none.
- **Fix:** Before it signs the outcome of a fenced epoch, a group waits until all but two groups answer that they are not fenced, or until `min_contributors` gateways have polled it. Those then upload what they have. [A new consortium](early-snapshot-signs-epochs-again.md) does not wait.
- **Rejected:** Waiting for every gateway, which would let one member stop the ledger. So five gateways that have old disks too still let the groups continue. Waiting also after `group init`, which would close that command's misuse: a new consortium would then be unhealthy, and could record no version, until five members had joined. Both cases have an expected failure.
- **Cost:** After a restart of several groups, no epoch is failed or withheld until five gateways run. None could be published before that.
- **Test:** `consortium_with_old_disks_changes_no_result_while_its_gateways_are_down` in the simulation's `restore` tests, which was an expected failure.
