# Downloads never ended once the groups deleted results

Found by an independent model that checked the core.

**Symptom.** A first backup ran without end, and a refilled gateway kept 32 entries without findings, for each of which
its readers waited 30 s.

**Cause.** Bodies were fetched newest first, so those that expire next came last, and nothing gave up on one.

**Fix.** The backlog is fetched oldest first, and a body that a reader awaits has its own download and stays in memory
until it is read. After a failed download, every node is asked for the first body that it has. Those before it expire
together, if two groups answer. A silent node is awaited for 20 s, and one that offers without delivering for 40 s.
Expired bodies are sought again every 5 minutes.

A denial in the response to each download was considered and dropped: it needs a round trip to every node for each body,
and would have told a caller whether a guessed result of a failed epoch is stored.

**Cost.** A new procedure, `ledger.get_inventory.v1`.

**Test.** `body_expires_only_if_two_groups_confirm_that_they_lack_it`, `awaited_body_precedes_the_backlog` and
`every_body_is_readable_on_a_full_disk_and_stored_afterwards` in `crates/sodalis-simulation/tests/ledger/refill.rs`.
