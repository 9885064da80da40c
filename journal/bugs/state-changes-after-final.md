# A submission's state changed after its epoch was final

Found by an independent model that checked the core.

**Symptom.** With one group cut off for 2 s, the first answer after the result was `pending`, and a later one
`acknowledged`.

**Cause.** Receipts are collected for 2 s after the entry, but the API waited only 0.5 s and then served the open
record.

**Fix.** It waits until the record is final, and answers 503 after 10 s.

**Cost.** Such a request takes up to 2 s.

**Test.** `first_answer_after_the_result_has_the_final_state` in `crates/sodalis-simulation/tests/gateway/outbox.rs`.

**Limit.** A paused or cut-off gateway still changes `pending` after other gateways have served the result, until it has the result itself. `inclusion` is then null. It cannot
know that the epoch is final, so it could avoid this only by never answering `pending`. In 30 faults of `reproductions/core/state-of-lagging-gateway.py`, 6 states changed before
the gateway's own result, and none after it. The manual of 0.2.0 promised more, so this is a known issue, shown by
`state_at_an_isolated_gateway_is_fixed_once_the_groups_have_the_result`.
