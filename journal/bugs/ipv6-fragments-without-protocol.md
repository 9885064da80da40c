# IPv6 tunnels that fragment were blocked

- **Found by** an independent model that tested with the real softflowd.
- **Symptom:** eight WireGuard peers were listed with the vector `other_protocol`. Over IPv4, none was.
- **Cause:** softflowd exports a later IPv6 fragment with protocol 0, on which no service receives data.
- **Fix:** an IPv6 record with that value is a later fragment.
- **Regressions:** an independent model that reviewed it showed two. With the same rule for 44, the fragment header, two tunnels were listed whose exporter stated that for first fragments too. And 30 bots with short packets of protocol 0 got no vote.
- **Second fix:** the sender's other records decide about protocol 44, and about short packets of protocol 0. With first fragments they are later ones, and without any they are `other_protocol`, as in 0.4.0.
- **Identical records:** long packets of protocol 0 without first fragments are a hop-by-hop flood, or reflectors whose first fragments a filter on their port has dropped. They get the rate limit, because the alternative blocks name servers.
  Undoing the fix would also block ordinary tunnels at every member with softflowd, which is worse. Tunnels with only protocol 44 leave the records of a flood of that protocol.
- **Test:** `ipv6_tunnels_whose_later_fragments_have_no_protocol_are_not_listed` and `short_ipv6_packets_of_protocol_0_are_a_direct_flood_without_first_fragments`.
  `long_ipv6_packets_of_protocol_0_are_a_direct_flood` and `eight_ipv6_tunnels_with_only_protocol_44_are_not_listed` are expected failures.
