# A healthy gateway kept receipts in memory only

Found by an independent model that checked a member's gateway.

**Symptom.** After a full disk was freed, SIGTERM lost 5 of 13 acknowledged submissions.

**Cause.** Each record had its own retry timer, which doubled up to an hour. Neither the health check nor the shutdown
knew of them.

**Fix.** The outbox keeps its failed changes, including deletions of shares, in one place. They are retried every second
and at shutdown, and `disk_failing` lasts while there is one.

**Cost.** None.

**Test.** `records_of_a_long_disk_outage_are_stored_as_soon_as_it_ends` in
`crates/sodalis-simulation/tests/gateway/outbox.rs`.
