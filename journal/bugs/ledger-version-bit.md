# One flipped bit in the ledger's header stopped every start

Found by an independent model that checked the core.

**Symptom.** `Manual upgrade required`, without a file name.

**Cause.** redb reports a damaged version byte as `UpgradeRequired`, which the Raft database treated as corruption and
the ledger did not.

**Fix.** Both use `is_database_corruption`.

**Cost.** None.

**Test.** `database_with_a_damaged_version_byte_is_set_aside`.
