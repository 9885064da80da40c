# A node kept the threads of an overload

**Fixed.** Release 0.4.0 has it too.

- **Found by** the runs of [an overload](overload-outlasts-its-cause.md), after the [ledger's jobs](ledger-jobs-without-a-limit.md) had got their limit.
- **Symptom:** a node had 18 to 30 threads after a starvation, and 14 before it.
- **Cause:** an idle blocking thread exited only after 120 s, or 600 s in the transport's runtimes. A pool wakes its threads in turn, so the ordinary jobs of each epoch kept all of them.
- **Fix:** they exit after 2 s, which is less than the pause between two epochs' work.
- **Cost:** each epoch starts its few blocking threads again.
- **Test:** `blocking_threads_of_a_burst_exit_although_jobs_continue`.
