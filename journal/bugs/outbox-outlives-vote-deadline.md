# A gateway without groups kept its report on the disk

Found by an independent model that checked the guards.

**Symptom.** A gateway that restarted while it was cut off still had its shares 20 s after the vote deadline.

**Cause.** The deletion waited for the groups' time without a timeout.

**Fix.** That wait ends after `vote_deadline_ms` on the monotonic clock. A failed deletion is retried.

**Cost.** After such a restart the shares last up to one vote deadline from the start, not from the close.

**Test.** `gateway_that_restarts_without_any_group_deletes_its_shares` in
`crates/sodalis-simulation/tests/gateway/outbox.rs`.
