# A separate collector never withdraws a refused version

- **Found by:** A review of the withdrawal of versions.
- **Symptom, by reading:** The collector trusts the authorities of a version that its gateway has withdrawn. If that version drops the authority that the member still uses, it cannot connect.
- **Cause:** Its history only grows. It has no ledger, so it cannot verify a refusal, and a gateway with a revoked authority must not be able to undo the revocation. No fix was attempted.
- **Workaround:** Sign a replacement version, and install it on the collector.
- **Resolved in 0.4.0:** [Only the ledger creates a version now](../versions-in-the-ledger.md), which replaces the above. The test is `collector_takes_no_version_that_the_ledger_has_not_recorded`.
