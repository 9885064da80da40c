# An IPv4-mapped network of a group emptied every IPv4 blocklist

- **Found by** an independent model that tested configuration changes.
- **Symptom:** a version with the network `::ffff:0.0.0.0/96` was accepted, and every gateway removed all IPv4 entries.
- **Cause:** the size limit measured the network as IPv6, and the blocklist converted it to `0.0.0.0/0`.
- **Fix:** the blocklist ignores a group's mapped networks, which never admitted a connection either. That also covers recorded versions, which still verify. The commands refuse a proposal that adds one.
- **Cost:** none.
- **Tests:** `mapped_network_of_a_group_protects_no_ipv4_address` and `proposal_cannot_add_a_mapped_network`.
