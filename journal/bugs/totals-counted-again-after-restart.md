# Running totals counted again after a restart

- **Found by:** An independent model that checked a member's processes.
- **Symptom:** A flood that had ended was published again.
- **Cause:** The flow table is not saved, so each next record looked like a first one.
- **Fix:** After a restart, the first total of an older flow counts nothing if the flow has ended before, and else at most 8 packets. Saving
  the table would still miss its last changes after a crash.
- **Cost:** Each running flow shows no rate for one record.
- **Test:** `continued_flows::total_from_before_a_restart_does_not_count_again` in `sodalis-flow`.
