# A backup onto a full disk succeeded without findings

Found by an independent model that checked backups.

**Symptom.** Exit code 0, with 5 published epochs that had no body on the disk.

**Cause.** A body in the memory cache did not count as missing.

**Fix.** `Ledger::download_until` waits until every body is stored, fails at the first write error, and first reads the
saved bodies, so that damaged ones are fetched again.

**Cost.** Each backup reads all its bodies once.

**Test.** `download_fails_if_a_body_is_in_memory_only` and `download_replaces_a_damaged_body` in
`crates/sodalis-simulation/tests/ledger/refill.rs`.
