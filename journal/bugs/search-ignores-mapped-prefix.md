# A search for an IPv4-mapped prefix found nothing

- **Found by** an independent model that checked the clients.
- **Symptom:** `search=::ffff:45.1.1.0/120` matched no entry, although `explain` found one.
- **Cause:** the filter converted a mapped address, but no mapped prefix.
- **Fix:** it uses the allowlist's conversion.
- **Cost:** none.
- **Test:** the searches in `crates/sodalis/tests/gateway/results.rs`.
