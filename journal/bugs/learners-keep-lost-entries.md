# Non-voters froze after their voters started from old disks

- **Found by** an independent model that checked the core. Every epoch failed.
- **Cause:** The non-voters had applied entries that the group lost, and Raft never replaces those.
- **Fix:** A node discards its log when a current leader's log ids contradict its applied ones. Restarting voters adopt the non-voters' votes, so that new entries get other ids. A starting node also discards a log that reaches the id of the entry which the leader commits for its join.
- **Failed attempt:** The fix was reverted once, because it changed a simulation's random numbers, which exposed [another bug](healthy-node-takes-demotion.md).
- **Cost:** A silent non-voter delays a majority's restart by one election timeout.
- **Limit, by reading:** Ids repeat unnoticed if no non-voter answers then, the same node wins the same lost term, and the new log is longer than the lost one when a non-voter returns. Since 0.4.0, [random terms](../restart-fence.md) replace the adopted votes, and remove this limit.
- **Test:** `learners_follow_voters_that_start_from_old_disks`, `learners_that_start_after_their_restored_voters_follow_them`. The second also passes without the check at a join, which rests on reading.
