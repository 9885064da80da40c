# An old disk reused the ids of served events

- **Found by** an independent model that checked the connectors, and one that checked the record of requests.
- **Symptom:** a consumer resumed with status 200, and lacked 80 of 120 sources.
- **Cause:** ids continued from the stored one, and any `after` was accepted.
- **Fix:** before its first append, the gateway looks for epochs that list its member although the disk has no submission for them, or for over three that the log lacks. It also compares the file's creation time with the stored one, which shows a copy. Ids then jump to the time in microseconds. An id in the gap, or one that this log has not served, gets 410. Commits have two phases, so that redb cannot roll one back silently, and a file that is replaced while in use counts as a loss.
- **Rejected:** a jump at every start, because ids must be consecutive across a restart. Deterministic ids, because allowlist changes and expiries are in no result.
- **Left open in 0.3.0:** if the file is rolled back in place and the lost process contributed to no epoch, the disk and the ledger equal those after a plain stop, so no rule can keep both promises.
- **Fixed in 0.4.0** by the rejected option: ids [jump at every start](../gateway-store.md).
- **Cost:** a second fsync for each commit. Ids may jump after a restart with a full disk or a lagging log, and they jump after a move to another disk.
- **Test:** `old_event_log_reuses_no_id_and_makes_its_consumers_start_again`, `copy_of_an_old_event_log_reuses_no_id_of_an_idle_process`, `rollback_that_nothing_reveals_reuses_no_id`, `file_that_is_replaced_while_in_use_gets_every_listing_again`, `rolled_back_event_log_reuses_no_id_of_an_idle_process`.
