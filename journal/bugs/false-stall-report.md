# A member's false stall report delays results after a restart

- **Found by** a model that followed a lead, in the simulation.
- **Symptom:** After most voters of two groups have restarted, one member that reports a longer ledger delays the first result to 47 s. A leader reads the reports once, so the delay is at most 40 s.
- **Cause:** The report has no proof, and a true one must be awaited, or epochs are signed again.
- **Set aside, on paper:** A report with the signed last entry. A group with old disks may lack the version that verifies it, so it must wait for an unverifiable entry too.
- **Refuted, by reading:** One member cannot move the groups' time, which needs most of the reporting gateways. A restored group waits for it no longer than for a silent one.
- **Tests:** The two `members_false_stall_report_…` tests in `sodalis-simulation/tests/restore.rs`, of which one is expected to fail.

The reports are gone. See [Explicit founding, and recovery by checkpoint](../recovery.md).
