# Groups with nodes of 0.4.0 resumed late after a joint restart

- **Found by:** An independent model that tested the [wait for gateways](old-disks-sign-epochs-again.md).
- **Symptom:** The first outcome took 26 s with 5 nodes a group and 43 s with 8, against 7 s.
- **Cause:** The wait used the new call `ledger.list_gateways.v1`, so a gateway that polled a node of 0.4.0 counted only once it had moved to a newer node.
- **Fix:** The call is gone. `recovery.query.v1` has the same list in both releases.
- **Cost:** A node that is catching up names no gateways.
- **Test:** `joint_restart_needs_no_call_that_release_0_4_0_lacks` in the simulation's `restore` tests.
- **A related lead:** While the replacement of one of three groups is pending, the releases compute different fingerprints for a second checkpoint. Its entries have the same hashes, and 0.4.0 verifies them, so nothing forks.
  Signatures of both releases just do not add up. The changelog has that step. This rests on reading.
