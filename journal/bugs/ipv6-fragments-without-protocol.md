# IPv6 tunnels that fragment were blocked

- **Found by** an independent model that tested with the real softflowd.
- **Symptom:** eight WireGuard peers were listed with the vector `other_protocol`. Over IPv4, none was.
- **Cause:** softflowd exports a later IPv6 fragment with protocol 0, on which no service receives data.
- **Fix:** an IPv6 record with that value is a later fragment.
- **Undone:** the same for 44, the fragment header. An exporter that states it does so for first fragments too, and an independent model got two innocent tunnels listed with such records.
- **Cost:** an IPv6 flood whose records really have protocol 0 is judged as one of fragments, whose records it has: long packets get only a rate limit, and short ones need a whole threshold.
- **Test:** `ipv6_tunnels_whose_later_fragments_have_no_protocol_are_not_listed`.
