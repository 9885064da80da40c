# A new leader sealed without the last uploads of a load

- **Found by** an independent model that checked its record of a real cluster.
- **Symptom:** six members needed 4.5 s for their uploads, and two 5.5 s. When each group's leader was killed 5 s after the close, the epoch was published without those two. With followers killed instead, it had all.
- **Cause:** only the leader measured when most uploads ended. Its successor found them complete, and took the epoch for one without a load.
- **Fix:** every node notes when it applies each certificate of an unsealed epoch. A new leader derives the majority's time from that, and then waits as after any failover.
- **Rejected:** taking the time of the election for that of the majority. One late member and one lost leader would then double the wait of an epoch without any load. A time in the log would need a new record.
- **Cost:** a node that starts or resumes after the certificates dates them later, so as a leader it waits longer. No message has changed.
- **Test:** `new_leader_awaits_the_last_uploads_of_a_load_that_it_saw_as_a_follower` in `sodalis-simulation/tests/slow_uploads.rs`. Without the fix, it gets 6 of 8 members.
