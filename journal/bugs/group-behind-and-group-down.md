# With one group's clocks behind, another group's outage stopped the ledger

- **Found by** an independent model that checked the core.
- **Symptom:** a few epochs failed on time, and then none for the rest of the outage.
- **Cause:** a voter [corrected its lag](group-clocks-behind.md) only until the ledger's next epoch was overdue, which is when its abort is due.
- **Fix:** it also corrects it while the other groups' time continues the last plausible one on its monotonic clock.
- **Cost:** none. A voter that is behind and restarts during the outage has only one other group's time, and corrects nothing.
- **Test:** `group_whose_clocks_are_behind_fails_epochs_on_time_while_another_is_down` in `sodalis-simulation/tests/readiness.rs`.
