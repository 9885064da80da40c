# A restart erased the losses of a pending submission

Found by an independent model that checked a member's gateway.

**Symptom.** After a restart, a submission had `losses: []`, while the signed result named the member as partial.

**Cause.** A record was shown at once but stored only when it was no longer pending, and was otherwise rebuilt from the
shares.

**Fix.** The record is stored before the shares, and again before each new receipt is shown. The writes run beside the
upload.

**Cost.** Up to three more small synced writes an epoch.

**Test.** `losses_and_receipts_of_a_pending_submission_survive_a_power_loss` in
`crates/sodalis-simulation/tests/gateway/outbox.rs`.
