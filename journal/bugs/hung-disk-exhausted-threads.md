# A hung disk took one more thread in each epoch

- **Found by** a model that reviewed the code, and an independent one that reproduced it.
- **Symptom:** after about 505 epochs of a hung data disk, the gateway took no further result.
- **Cause:** each epoch started jobs for the outbox without a limit, in the pool that also imports entries.
- **Fix:** at most eight such jobs have a thread, and the others wait as tasks.
- **Cost:** each epoch of the hang keeps its record in memory.
- **Test:** `hung_disk_stops_gaining_threads_while_the_uploads_continue`.
