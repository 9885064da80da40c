# A flow's last delta nearly doubled the rate of a flood

- **Found by:** An independent model that tested the clients on real processes.
- **Symptom:** With deltas that keep their flow's start time, a steady flood of 650,000 packets a second was published and paged as 1.2 million.
- **Cause:** A continuation covered [at least the previous period](parallel-records-give-false-flood.md). The last one is shorter, so it overlapped its predecessor.
- **Fix:** A continuation that was exported for inactivity covers the time since the previous record's end, but never so little that its rate exceeds that record's. A parallel record therefore still makes no burst.
- **Cost:** None. A last record with a higher rate than its predecessor, or one that is exported at once for its FIN, can still overlap it.
- **Test:** `last_delta_of_a_flow_does_not_overlap_the_previous_one` in `sodalis-flow`.
