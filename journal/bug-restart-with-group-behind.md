# The ledger stalled after a power loss that left one group's clocks behind

- **Found by** an independent model that checked the fixes of wrong clocks.
- **Symptom:** after an outage of 30 s, with one group an hour behind, no epoch ended, not even as failed.
- **Cause:** a starting voter whose ledger is overdue [waits while a group disputes the time](bug-two-groups-clocks-ahead.md).
- **Fix:** a time that precedes the last final epoch by more than the vote deadline disputes nothing.
- **Open:** a wrong time within the outage looks like a right one beside two groups that are ahead, so the ledger still waits for its correction.
- **Cost:** none.
- **Tests:** the two `results_resume_after_a_power_loss_…` in `sodalis-simulation/tests/readiness.rs`, of which one is expected to fail.
