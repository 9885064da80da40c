# A collector kept trusting a revoked authority

- **Found by** an independent model that checked administration.
- **Symptom:** it refused its renewed gateway, and delivered counts to a revoked certificate.
- **Cause:** it read `consortium.toml` once.
- **Fix:** it appends the signed versions that its gateway or its file has, and stores the history in its data directory.
- **Cost:** that file, in the existing format.
- **Test:** `collector_takes_versions_from_its_gateway_and_its_file_and_keeps_them` in the collector's `versions.rs`.
