# A gateway with a hung disk served no new result, and stayed healthy

Found by an independent model that checked the core.

**Symptom.** Under `fsfreeze`, `latest` stopped after three epochs, with `/healthz` 200.

**Cause.** Each group's poll awaited the write of its entry, a reader at the head took the database's lock, and only
writes that returned were checked.

**Fix.** One task writes entries and recent bodies, and no download or reader at the head waits for it. A write of over
10 s counts as failed.

**Cost.** None.

**Test.** `write_that_does_not_end_is_reported_until_it_does` in `crates/sodalis-simulation/tests/ledger/refill.rs`. The
simulated disk delays whole jobs, so no test shows that results continue.
