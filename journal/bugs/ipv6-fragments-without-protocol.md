# IPv6 tunnels that fragment were blocked

- **Found by** an independent model that tested with the real softflowd.
- **Symptom:** eight WireGuard peers were listed with the vector `other_protocol`. Over IPv4, none was.
- **Cause:** softflowd exports a later IPv6 fragment with protocol 0, on which no service receives data.
- **Fix:** an IPv6 record with that value is a later fragment.
- **Regressions:** an independent model that reviewed it showed two. With the same rule for 44, the fragment header, two tunnels were listed whose exporter stated that for first fragments too. And 30 bots with short packets of protocol 0 got no vote.
- **Second fix:** records of protocol 44 take the vector of their sender's first fragments. Without any, they need the senders and the rate of an unserved protocol, as in 0.4.0, and get the vote `fragment`.
- **Undone:** the same for short packets of protocol 0, and the vote `other_protocol` for both. That listed the 30 bots. But an independent model got 100 name servers blocked whose first fragments a filter had dropped,
  and votes for 8 new tunnels whose later fragments were exported a second before their first ones.
- **Identical records:** such packets without first fragments are a direct flood, or reflectors whose first fragments were filtered or have protocol 44 too. They get the rate limit, because the alternative blocks name servers.
  Light senders of them may be real reflectors, so the flood is not called spoofed, as for any other fragments.
  Undoing the fix would also block ordinary tunnels at every member with softflowd, which is worse. Tunnels with only protocol 44 leave the records of a flood of that protocol.
- **Test:** `ipv6_tunnels_whose_later_fragments_have_no_protocol_are_not_listed`. `short_ipv6_packets_of_protocol_0_without_first_fragments_get_votes`,
  `long_ipv6_packets_of_protocol_0_are_a_direct_flood` and `eight_ipv6_tunnels_with_only_protocol_44_are_not_listed` are expected failures.
