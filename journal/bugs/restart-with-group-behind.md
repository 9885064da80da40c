# The ledger stalled after a power loss that left one group's clocks behind

- **Found by** an independent model that checked the fixes of wrong clocks.
- **Symptom:** after an outage of 30 s, with one group an hour behind, no epoch ended, not even as failed.
- **Cause:** a starting voter whose ledger is overdue [waits while a group disputes the time](two-groups-clocks-ahead.md).
- **Fix:** a time that precedes the last final epoch by more than the vote deadline disputes nothing.
- **A wrong time within the outage** looks like a right one beside two groups that are ahead. While their next entry is late, gateways send their wall
  clocks to the nodes. A starting voter disregards the dispute if most of them confirm its time, and those are most members or enough for a result.
- **Rejected:** following two groups, which spends future epochs if they are ahead; and waiting as long as the clocks differ, which doubles an outage.
- **Cost:** a new procedure. During a stall, each gateway sends each node a few bytes every 2 s.
- **Tests:** the two `results_resume_after_a_power_loss_…` and `start_with_the_clocks_of_two_groups_ahead_spends_no_future_epoch` in `sodalis-simulation/tests/readiness.rs`.
