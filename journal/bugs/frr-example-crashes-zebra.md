# The manual's FRR example crashed zebra

- **Found by:** An independent model that tested the clients and connectors.
- **Symptom:** With 200 listed scanners, zebra of FRR 8.4.4 ended with SIGSEGV, and the kernel had none of the blackhole routes. Ten changing FlowSpec rules sufficed.
- **Cause:** The example activated both FlowSpec families, although FRR enforces none of their rules. It passes them to zebra's policy routing, which has a memory error. Our test had only four entries.
- **Fix:** The example no longer activates the families, and the manual warns against them.
- **Cost:** Operators must remove the families from their routers. No test has FRR parse the FlowSpec rules any more; a second BIRD still receives them.
- **Test:** `routers::frr_example_drops_the_packets_of_listed_sources` now lists 200 scanners, and requires that FRR gets no FlowSpec rule.
