# Two groups' clocks failed hours of future epochs

- **Found by** an independent model that checked the core.
- **Symptom:** 12 s with two groups a day ahead failed 1,792 future epochs for good. Every process stayed healthy.
- **Cause:** a leader was limited by the later of the other groups' clocks only, and a failure needs two signatures.
- **Fix:** each voter extrapolates the last plausible time on its monotonic clock. It follows a step beyond the vote deadline only after all three groups have confirmed it for 60 s.
  A starting voter whose ledger is overdue waits while a group disputes the time. A node whose ledger is overdue or in the future is unhealthy.
- **Rejected:** never following a step. The monotonic clock stops while a machine is suspended, and clocks that were behind get corrected.
- **Cost:** after a real step, results resume 60 s later. Three groups that share a wrong time for longer are still believed.
- **Tests:** `clock_jump_of_two_groups_spends_no_future_epoch` and `node_is_unhealthy_while_its_ledger_is_overdue` in `sodalis-simulation/tests/readiness.rs`, and those of `clock_limit.rs`.

On real processes, the checker's new round `clocks-ahead` failed no later epoch. It first reported all members as wrongly partial in the epoch of the correction. That mark is true, because the
gateways follow two groups' clocks, so the checker now allows it, as it did the window gap.
