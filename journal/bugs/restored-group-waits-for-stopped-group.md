# A restored group and a restarted one wait for the third

- **Found by:** A review of the [fix for a single restored group](new-group-waits-for-gateways.md).
- **Symptom:** Group b is down, c is restored, and the voters of a restart. Two groups have a majority and every gateway runs, but no epoch is failed, against P8.
- **Cause:** Group a may have old disks, so c waits for the gateways' uploads. Gateways upload only if two groups are restored, so in effect it waits for b.
- **Rejected, by reading:** Waiting only for the ends of the gateways' ledgers. The running processes see the same if a and the gateways have old disks, and only b has the newest results.
  Groups a and c would then sign those epochs again.
- **Workaround:** Start group b, or run `sodalis group confirm-restore` if b has no newer results.
- **Test:** `single_restored_group_waits_for_a_stopped_group_if_the_third_has_old_disks`.
  Expected to fail: `single_restored_group_and_a_restarted_one_fail_epochs_without_the_third`.

A restart no longer matters, and a checkpoint ends the wait. See [Explicit founding, and recovery by checkpoint](../recovery.md).
