# A member was left out after a leader's short restart

- **Found by** seed 9100901 of the simulation's `mixed` scenario. It was not tried on a real cluster.
- **Symptom:** one node restarted within 0.1 s in each of two groups, during the uploads. A healthy member was absent from that epoch. One such restart delayed a result to 3.5 s.
- **Cause:** the node had acknowledged shards that were only in its memory, and returned before a roster changed. Each check waited 2 s before it reported them missing, but a
  gateway moves its header to another node after 1 s. So the report reached a node that the gateway had left, and the next node's check began its own 2 s.
- **Fix:** all checks of a submission end at the same instants, counted from the header's first arrival at the evaluator. The interval is 0.2 s instead of 2 s at a node that
  started after the epoch's close. A report is withdrawn once its shards have arrived.
- **Cost:** in that epoch, such a node answers ten times as many checks while shards are missing.
- **Test:** `restart_of_each_leader_during_the_uploads_leaves_out_no_member` in the simulation's `slow_uploads.rs`. Without the fix, 2 of its 20 timings left out a member,
  and the slowest result took 5.5 s. With it, 2.1 s.
