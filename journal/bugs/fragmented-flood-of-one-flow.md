# A fragmented flood of one flow gets no vote (open)

- **Found by:** A comparison with release 0.3.0, which gave it a rate limit.
- **Symptom:** One host that sends 4,000 datagrams of 41 fragments a second in one flow gets no vote. Three do.
- **Cause:** Fragments take the vector of their first ones, and a single flow of UDP or GRE is [taken for a tunnel](fragmenting-tunnel-blocked.md).
- **Failed attempt:** A sender with over 16 later fragments for each first one counted as traffic that no service uses, for which one sender of a whole threshold suffices. That listed the flood at 4,000 datagrams a second.
  It also blocked the single innocent sender of `few_new_tunnels_that_fragment_are_not_listed`, and lost the vote for a flood of unused space in `flood_from_random_source_ports_is_direct_at_any_rate`. It was not kept.
- **Identical records:** The first of those cannot be repaired. A transfer or a speed test in UDP datagrams of 60 KB has one flow, one length and 40 later fragments, as the flood has. The two tests use the same records.
  A sender without a sampled first fragment has no ports in any record, so it equals a reflector. Under 16 heavy reflectors on an unknown port equal as many bots whose tool fixes the source port.
- **Choice:** No vote for one flow, and a rate limit without ports, harm an innocent sender least.
- **Test:** `fragmented_flood_of_a_single_flow_looks_like_a_tunnel`, `flood_without_a_sampled_first_fragment_looks_reflected` and `few_reflectors_on_an_unknown_port_look_like_a_direct_flood` state today's outcome.
