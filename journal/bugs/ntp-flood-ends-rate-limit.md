# An NTP flood ended the rate limit of other reflectors

- **Found by:** An independent model that tested the clients and connectors.
- **Symptom:** The results did not name the port of a `udp_reflection` entry, so all its UDP was limited. After an unrelated NTP flood, only its port 123 was, and its flood passed.
- **Cause:** The rule used every port in `reflection_ports`, also those of vectors with rules of their own, which never belong to `udp_reflection`.
- **Fix:** The nftables and FlowSpec rules leave those ports out.
- **Still open:** A flood from another port of `udp_reflection` has the same effect on an entry whose own port is unnamed. Results do not say which port belongs to which entry, and always limiting all UDP would hit the reflectors' other services.
- **Cost:** None.
- **Test:** `routers::ports_of_other_vectors_do_not_narrow_the_limit_of_a_udp_reflector`. `udp_reflector_with_an_unnamed_port_stays_limited_beside_a_named_port` is expected to fail.
