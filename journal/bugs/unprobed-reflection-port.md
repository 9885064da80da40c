# A reflection port above `max_probed_port` passed the rate limit

- **Found by:** An independent model that tested the clients.
- **Symptom:** While the results named port 69, a `udp_reflection` entry was not limited on port 3283.
- **Cause:** The rule had only the named ports, although the layout has no cell for higher ones.
- **Fix:** The rule also has all ports above the lowest `max_probed_port` of the unexpired results with that vector.
- **Cost:** With a lowered `max_probed_port`, the entry's other UDP traffic from high ports shares the limit. A port that too few members report stays unnamed.
- **Test:** `routers::udp_reflector_with_an_unnamed_port_stays_limited_beside_a_named_port` in the `gateway` tests.
