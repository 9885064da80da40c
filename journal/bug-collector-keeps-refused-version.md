# Open: a separate collector never withdraws a refused version

- **Found by:** A review of the withdrawal of versions.
- **Symptom, by reading:** The collector trusts the authorities of a version that its gateway has withdrawn. If that version drops the authority that the member still uses, it cannot connect.
- **Cause:** Its history only grows. It has no ledger, so it cannot verify a refusal, and a gateway with a revoked authority must not be able to undo the revocation. No fix was attempted.
- **Workaround:** Sign a replacement version, and install it on the collector.
- **Test:** `collector_withdraws_a_version_with_its_gateway` (expected to fail).
