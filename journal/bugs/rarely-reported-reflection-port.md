# A flood from a port that few members report passed the rate limit

- **Found by** the model that fixed [the unprobed ports](unprobed-reflection-port.md).
- **Symptom:** while the results named port 69, an entry that flooded the member from port 3283 was not limited.
- **Cause:** results have the ports of all reflectors together, and only those that several members report.
- **Fix:** the rule also has the ports of the member's own reports, for `expiry_seconds`. They take effect with the next list.
- **Rejected:** a second limit for all other UDP of these entries. It would throttle their legitimate traffic.
- **Not fixed:** a port that the member does not report either. A restart forgets the own ports until the next report.
- **Test:** `routers::udp_reflector_is_limited_on_the_port_from_which_it_floods_this_member` in the `gateway` tests.
