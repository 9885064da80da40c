# Blocked links in two groups failed every epoch

- **Found by** the [simulation](../seed-failures.md#two-forwarders), and then by an independent model that read the limits of tunnels.
- **Symptom:** groups a and b could not reach each other, and their leaders could not reach group c. Every epoch failed, although a majority of each group reached c.
- **Cause:** the path between the leaders needs a forwarder in each group, and a tunnel had at most two.
- **Fix:** a tunnel with two forwarders can be extended by a third. The search is the same.
- **Cost:** such a tunnel nests four TLS sessions. A longer path is still not searched for, and a forwarder that is two hops away must already be in use.
- **Test:** `blocked_links_in_two_groups_fail_no_epoch` in `sodalis-simulation/tests/readiness.rs`, and `tunnel_passes_three_forwarders_of_which_only_the_last_knows_its_target` on real TLS.
