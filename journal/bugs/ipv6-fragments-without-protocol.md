# IPv6 tunnels that fragment were blocked

- **Found by** an independent model that tested with the real softflowd.
- **Symptom:** eight WireGuard peers were listed with the vector `other_protocol`. Over IPv4, none was.
- **Cause:** softflowd exports a later IPv6 fragment with protocol 0, on which no service receives data. Other exporters state the fragment header, 44.
- **Fix:** an IPv6 record with either value is a later fragment.
- **Cost:** an IPv6 flood whose records really have protocol 0 is judged as one of fragments.
- **Test:** `ipv6_tunnels_whose_later_fragments_have_no_protocol_are_not_listed`.
