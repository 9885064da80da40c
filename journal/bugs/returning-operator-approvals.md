# Approvals of a returning operator were never counted

- **Found by** an independent model that tested configuration changes.
- **Symptom:** after the removal of d, its proposal with the same keys showed 0 approvals for good, so `sign` refused.
- **Cause:** a gateway reported no approval of an operator that any started version had introduced.
- **Fix:** it reports the approvals of retired operators in a call of their own. An approval has always outlasted a retirement, and the count now shows that.
- **Failed attempt:** the first fix put them into the existing report. A checkpoint takes any reported operator of another group for a rival successor, so after one handover no other of three groups could be replaced. A model that reviewed the fix showed that on real processes. Nodes of 0.4.0 have the same rule, so it could not be corrected at the nodes.
- **Cost:** the new call `consortium.report_retired_approvals.v1`, to each endpoint every 20 s once an operator has retired. A checkpoint does not count these approvals, so its successor needs a new long-term key.
- **Test:** the assertions on `select_pending` and `select_retired` in `crates/sodalis-protocol/tests/protocol/proposals.rs`, and the extended test in `deployment/administration.rs`.
