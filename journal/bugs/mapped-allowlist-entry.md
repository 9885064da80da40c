# An IPv4-mapped allowlist prefix protected nothing

- **Found by** an independent model, as a lead.
- **Symptom:** `::ffff:11.0.0.1/128` was accepted, and 11.0.0.1 stayed listed.
- **Cause:** only a bare address was converted to IPv4.
- **Fix:** every protected prefix is converted. So are the consortium's and the member's allowlists in the detector, which first still voted for such hosts.
- **Test:** `ipv4_mapped_allowlist_entries_protect_their_ipv4_addresses`, and `ipv4_mapped_allowlist_entries_exclude_their_ipv4_hosts`.
