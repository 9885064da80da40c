# Fragmented pings and UDP with ports 0 were listed but not dropped

- **Found by** an independent model that checked the clients.
- **Symptom:** `rate_limit` with a rule that matched none of the packets.
- **Cause:** the detector called any later fragment, and UDP with ports 0, `fragment`; the rules matched only UDP fragments.
- **Fix:** ICMP fragments are `icmp`. The rules match later fragments of any protocol, and UDP from port 0.
- **Cost:** one more FlowSpec rule for each such source. Of a fragmented GRE or TCP flood, only the later fragments are limited.
- **Test:** `fragments_of_a_ping_flood_do_not_count_as_reflected_traffic`, `bird_announces_and_withdraws_routes`.
