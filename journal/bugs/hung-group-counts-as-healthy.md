# A group whose disks hung counted as healthy

- **Found by** an independent model that tested the agreement. The known issues had the same fault for a successor at a lost operator's addresses.
- **Symptom:** `sodalis status` showed no warning, and `group maintenance start` let a second group stop.
- **Cause:** heartbeats and status calls need no disk, and a node answered other groups' probes whether or not it was ready.
- **Fix:** a node refuses those probes while it is not ready, or before its operator's first epoch. A group without a majority of ready voters is therefore silent, and becomes the spare. The commands count a group that two others suspect as unhealthy.
- **Rejected:** a new field in the group's status. The spare and the wait for members would not have used it.
- **Tests:** `group_whose_disks_hang_counts_as_silent` and `group_that_refuses_probes_or_is_in_maintenance_is_not_available`.
