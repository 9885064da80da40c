# Six reflection ports reset the BGP session to FRR

- **Found by:** An independent model that tested the clients and connectors.
- **Symptom:** With six ports in a `udp_reflection` rule, FRR ended the session, and lost every blackhole route. GoBGP kept its session, but showed no rule with 80 or more ports.
- **Cause:** FRR 8.4 accepts five values in a FlowSpec component, and the manual's example carried FlowSpec in the session of the routes. A rule with 80 ports exceeds 239 bytes, from where its length takes two bytes. We assume that this is what GoBGP or BIRD gets wrong, and have not traced it.
- **Fix:** [The example has no FlowSpec](frr-example-crashes-zebra.md). A rule has at most 64 ports, and [none of another vector](ntp-flood-ends-rate-limit.md).
- **Rejected:** Five ports in each rule would need up to 26 rules for an entry, for a router that enforces none.
- **Cost:** With over 64 ports, an entry has two rules, each with its own limit.
- **Test:** `routers::frr_example_drops_the_packets_of_listed_sources` publishes ten ports. `routers::flowspec_rule_has_at_most_64_ports` checks the size. No test runs GoBGP with such a rule.
