# One group's clocks that were behind failed every epoch

- **Found by** an independent model that checked the alerts.
- **Symptom:** with the nodes of one group 30 s behind, every epoch failed, and every node reported no skew.
- **Cause:** a group's time was limited only from above, so it sealed after the others' vote deadline. The metric compared a node with its own group.
- **Fix:** a voter over 1 s behind both other groups adds its lag to its probe responses, if the ledger's head is not overdue at that time. Other parties still get the
  uncorrected time, so no correction feeds another. On voters, the metric uses the median of the three groups.
- **Cost:** one more field. One faulty group can withhold the correction, but not cause it.
- **Test:** `group_whose_clocks_are_behind_fails_no_epoch` in `sodalis-simulation/tests/readiness.rs`.
