# Gateways refused a version that narrowed a group's networks

- **Found by:** An independent model that checked administration.
- **Symptom:** Every epoch of the version was withheld.
- **Cause:** Any difference in `networks` counted as a new key.
- **Fix:** Only added addresses need a member's approval. `compare` and the manual say when every member must install a version.
- **Cost:** None.
- **Test:** `gateway_needs_approval_only_for_networks_with_new_addresses` in `crates/sodalis-ledger/src/versions/outage_tests.rs`.
