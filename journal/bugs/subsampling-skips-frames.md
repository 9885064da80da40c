# Subsampling a flood made a healthy link slow

- **Found by:** Tracing why [2M records a second](ack-flood-fills-link.md) kept a member out on a busy machine.
- **Symptom:** Five members and three groups shared four cores. One collector with a link of 46 Mbit/s got 2M spoofed ACKs a second.

  | Flood | Busy loops | Code | Epochs | `slow_link` | Absent |
  | --- | --- | --- | ---: | ---: | ---: |
  | Yes | 0 | Before | 5 | 0 | 0 |
  | No | 8 | Before | 4 | 0 | 0 |
  | Yes | 8 | Before | 8 | 7 | 1 |
  | Yes | 8 | After | 10 | 0 | 2 |

  So the public mark showed the flood, and withheld the results of so small a consortium.
- **Cause:** The task that sends frames and heartbeats also subsampled up to 16 MB for each message, under the lock that the listeners need. It skipped the frames that were due meanwhile, and the link then carried under 80% of its rate.
- **Fix:** A blocking job subsamples without the lock. It starts one frame early, and padded frames leave while it runs.
- **Cost:** A subsampled message leaves up to 20 ms later.
- **Open:** The absences remain. That flood took 28% of a core for the listener, which has a low priority, and 16% for subsampling. A lack of CPU time is the likely cause, since they need the busy loops.
- **Test:** `duration_of_subsampling_makes_the_member_neither_absent_nor_partial` in the collector's `close_timeout.rs`. It fails if the task awaits the job.
