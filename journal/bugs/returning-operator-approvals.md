# Approvals of a returning operator were never counted

- **Found by** an independent model that tested configuration changes.
- **Symptom:** after the removal of d, its proposal with the same keys showed 0 approvals for good, so `sign` refused.
- **Cause:** a gateway reported no approval of an operator that any started version had introduced.
- **Fix:** it omits only the operators that run their group now and in every later version. An approval has always outlasted a retirement, and the count now shows that.
- **Cost:** once an operator has retired, each gateway sends each endpoint a small call every 20 s.
- **Test:** the assertions on `select_pending` in `crates/sodalis-protocol/tests/protocol/proposals.rs`, which had expected the omission, and the extended test in `deployment/administration.rs`.
