# A restart made the rest of an SSH session look like brute force

- **Found by:** The project's own tests. The second cause was found by reading.
- **Symptom:** If an exporter repeats a flow's earlier flags, a client whose 16 long sessions ended just after a gateway's restart got a vote.
- **Cause:** A restart loses the table of connections, and the last record has SYN, FIN and a few packets. Also, the guard for the last records of other
  exporters compared the detector's clock before and after it had skipped the downtime. After a downtime of 90 s, that guard lasted one epoch.
- **Fix:** A connection never counts if its first known record has SYN and ACK, and arrives within its own duration and 30 s of the restart, because
  its flow may have been exported before. The time of the restart moves with the clock at the first close.
- **Rejected:** Doing the same after every fault. One collector that stays down would then hide all brute force from the others.
- **Cost:** Brute force in whole records does not count for 40 to 50 s after a start, plus the length of its connections. The member has a window gap then.
- **Still open:** Such a record looks whole if the earlier ones were lost in another way, or if its exporter delays it by more than 30 s.
- **Test:** `sessions_with_cumulative_flags_are_no_brute_force_after_a_restart`, `rest_of_a_session_is_no_sample_after_a_long_downtime` and
  `brute_force_that_certainly_began_after_a_restart_is_reported`.
