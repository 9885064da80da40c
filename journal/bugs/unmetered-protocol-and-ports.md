# An exporter without protocols or ports got download servers listed

- **Found by:** A reviewer's lead about the rule for [IPv6 protocol 0](ipv6-fragments-without-protocol.md), confirmed with softflowd's own export.
- **Symptom:** `softflowd -T ip` writes 0 for the protocol and the ports, and `-T proto` for the ports. In both families, 8 of 8 new QUIC servers then got votes, also with 0.4.0, against none with full records.
- **Cause:** Protocol 0 is an unassigned protocol or an IPv6 fragment, and UDP with both ports 0 is a fragment.
- **Fix:** These fields count as missing until the exporter has stated another value, and the existing warnings name it. For ports, that also takes one TCP record without ports and flags, because an exporter's only records may be real fragments.
- **Cost:** A flood of protocol 0 does not count before the exporter's first other record.
- **Limit:** An exporter that changes to such a mode is recognized only after the collector's next start.
- **Test:** `protocol_0_is_unknown_until_the_exporter_states_another` and `ports_0_are_no_fragment_if_the_exporter_has_tcp_and_never_states_a_port` in `sodalis-flow`.
