# Fragmented pings and UDP with ports 0 were listed but not dropped

- **Found by** an independent model that checked the clients.
- **Symptom:** `rate_limit` with a rule that matched none of the packets.
- **Cause:** the detector called any later fragment, and UDP with ports 0, `fragment`; the rules matched only UDP fragments.
- **Fix:** ICMP fragments are `icmp`. The rules match later fragments of any protocol, and UDP from port 0. The fragments of a direct flood [get its vector](fragmented-flood-label.md), so its source is blocked.
- **Cost:** one more FlowSpec rule for each such source. Classifying GRE and TCP fragments by their protocol was set aside: `gre` and `ack_rst` need three senders, so floods of one or two would be missed.
- **Test:** `fragments_of_a_ping_flood_do_not_count_as_reflected_traffic`, `senders_of_a_fragmented_gre_flood_are_no_reflectors` and its neighbours, `bird_announces_and_withdraws_routes`.
