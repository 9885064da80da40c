# A restart under `max_result_bytes` lost history and trends

- **Found by:** An independent model that tested daily operation.
- **Symptom:** After a clean restart, an own host was gone from `own-sources` and `explain`, and the trends had lost epochs.
- **Cause:** The newest 360 epochs of the history are in memory, and are read from the ledger again at a start. The size limit deleted them regardless.
- **Fix:** The gateway tells its ledger the first result that a restart would read: for the history, the events, the blocklist and the slow scan window. The ledger deletes nothing from there on, and the store writes its segment early once the retention has passed it. While the store cannot be written, only the blocklist's results are held, so that a full disk gets its space.
- **Rejected:** Saving at a stop. It would not cover a crash or a power loss.
- **Cost:** The results of the slow scan window can exceed `max_result_bytes` and `retention`. A gateway that is restored without a snapshot adds up all results of the backup before it answers for the history.
- **Test:** `restarts::history_and_trends_survive_a_restart_after_the_size_limit_has_deleted_their_results` in the `gateway` tests.
