# Files that were overwritten with old copies lost events without a notice

- **Found by:** A review of the known limits.
- **Symptom:** A webhook kept an entry that only the lost process had announced, and got no `compacted`.
- **Cause:** `cp` and `rsync --inplace` keep a file's creation time, and the ledger shows an old disk only if the member has contributed since.
- **Fix:** After each commit of events, the gateway creates `last-event-v1.json` anew, with the last id and that file's own creation time. If only the store is old, the id is ahead of it. If the file is old too, its creation time differs.
- **Rejected:** The store's `ctime`, which a `chown` changes too. Each false notice repeats a week of events.
- **No fix exists for a snapshot of the block device** if the member has contributed to no epoch since. The disk and the ledger then equal those after a plain stop, bit for bit. So a rule that reports one reports every restart.
  The groups could remember each gateway's polls, but they store nothing about gateways, and a gateway serves its own floods without them.
- **Cost:** One unsynced file for each commit of events.
- **Test:** `files_that_are_overwritten_in_place_are_reported_as_a_loss`. `rollback_of_the_block_device_is_reported_as_a_loss` is an expected failure.
