# The successor in a cancelled handover could sign as its group

- **Found by** a model that followed a lead about `list_cancelled_handovers`, by reading.
- **Symptom:** Until the cancelling version started, the successor's nodes were ready, and signed ordinary seals and votes that were valid beside those of the group that continued.
- **Cause:** One list of keys served signing and verification. The planner skips inherited epochs only for a handover that is still effective.
- **Fix:** Signing and readiness use `list_effective_keys`. The key still verifies for those epochs, because entries may carry it, so a dishonest successor still counts as a faulty group until then.
- **Cost:** None.
- **Test:** `successor_in_a_cancelled_handover_signs_nothing_more` in `sodalis-protocol/tests/protocol/configuration.rs`. It was not run on real processes.
