# A voter with an old disk lost committed records while another was down

- **Found by:** A review of the known limits.
- **Symptom:** Two voters committed a record while the third was cut off. One of them stopped, and the other started from an older disk. After 2 s the group continued without the record.
- **Cause:** Release 0.4.0 let a majority with logs [restart without the other voters](../restart-fence.md).
- **Fix:** That rule is removed. A starting voter needs a leader that commits without it, or the logs of all voters, as in 0.3.0.
- **Rejected:** Continuing if the voter had announced its clean stop to the running one. It can have run again, and have been rolled back, while the running one was cut off. The [two indistinguishable runs](restart-stops-group.md#why-it-must-wait) exclude every such rule.
- **Cost:** [A group of three stops](restart-stops-group.md) if one voter restarts while another is down, until that one or an empty node of its name starts. With three groups, epochs fail meanwhile; with four, the spare takes over. Five voters tolerate the case.
- **Test:** `restarts::voter_with_an_old_disk_loses_no_record_while_another_is_down` in the simulation's `raft` tests.
