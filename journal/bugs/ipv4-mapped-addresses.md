# IPv4-mapped addresses got no vote

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Records with two such addresses matched no address space.
- **Cause:** They were read as IPv6.
- **Fix:** NetFlow v9 and IPFIX read them as IPv4.
- **Cost:** None.
- **Test:** `partial_fields::ipv4_mapped_addresses_are_ipv4` in `sodalis-flow`.
