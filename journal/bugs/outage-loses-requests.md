# Servers that were asked during a collector's outage were listed

- **Found by:** A lead from reading, which a test of the detector confirmed.
- **Symptom:** 500 SNMP agents got votes for long records that had begun in an outage of 30 s.
- **Cause:** The requests that excuse them were lost. Only a gateway's restart counted as such a loss.
- **Fix:** A partial epoch counts too, if it or the one before has no outbound record. The records that began before its end are then spared, and the report is marked incomplete.
- **Rejected:** Counting every partial epoch. A member with one dead collector, or with a flood that fills a link, would report no reflector. If some requests arrive, the servers that they excuse already raise the requirements for the others.
- **Regression:** The first version did so for as long as any fault lasted, if the routers export once a minute. A fault no longer counts from its third epoch with outbound records on.
  `lasting_fault_beside_a_router_that_exports_each_minute_hides_no_later_flood` shows it.
- **Cost:** If only the outbound records stop, requested kinds of traffic get no votes for up to 320 s. The member then counts as one that exports none.
- **Test:** `servers_that_were_asked_during_an_outage_of_the_collector_are_spared`, and from the other side `lasting_outage_of_the_outbound_records_hides_no_later_flood`.
