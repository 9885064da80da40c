# Requests to the ledger took a thread each, and a write could block Raft

**Fixed.** Release 0.4.0 has it too.

- **Found by** a model's review of the code. An independent model that tested under load had also seen a node's 12 threads become 122 after a starvation, and stay.
- **Cause:** each request for an older entry or body, and each final entry, started a blocking job that outlasted its request. After a backlog every gateway asks at once, and on a hung disk the jobs never end.
  The pool reuses its idle threads in turn, so they did not expire. Separately, Raft's thread took a lock that a restore or a download held across fsync and signature checks, and it verified each new configuration version itself.
- **Fix:** a ledger runs at most 2 reads of entries, 1 write of entries, and 8 reads and 8 writes of bodies for such requests. Unsaved entries are read without a job.
  Appending has a lock of its own, which an asynchronous task only tries. If it is taken, or an entry records a version, a job does the work.
- **Cost:** eight body files that hang block the reads of all others that are not cached.
- **Not done:** each version still copies the whole history, now on another thread.
- **Tests:** `abandoned_requests_to_a_hung_disk_occupy_few_threads_and_delay_no_unsaved_entry` and `publication_does_not_block_its_thread_while_another_job_appends` in `sodalis-ledger`.
