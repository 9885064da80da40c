# A refill skipped results that one group still had

Found by an independent model that checked the core.

**Symptom.** Group a kept 7 days and the others a minute. After its disks were replaced one at a time, no node had its
19 retained results.

**Cause.** A gap was allowed as soon as two groups lacked the epochs, and the head only moves forward.

**Fix.** A gap needs a survey of every node, with the timeouts of [bodies](pruning-during-download.md). Every 5
minutes, and in each backup, the gaps within the own retention are filled from whichever node has entries. That also
refills a database that was replaced while entries were unsaved.

**Cost.** With a silent node, a refill waits 20 s before it skips. A gateway's history does not return to epochs that
are backfilled behind its cursor.

**Test.** `refill_gets_what_a_single_node_retains` and `results_of_a_group_that_was_unreachable_are_backfilled` in
`crates/sodalis-simulation/tests/ledger/refill.rs`.
