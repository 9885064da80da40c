# A collector's link showed the member's number of scanners

- **Found by** an independent model that checked privacy and access.
- **Symptom:** the encrypted bytes of an epoch gave that number to within 1.
- **Cause:** each batch left as soon as it existed, unpadded.
- **Fix:** one padded frame leaves every 20 ms. Heartbeats and responses have fixed sizes. The rate is `link_mbit_per_second`, and rises in coarse steps of 5 minutes at a secret backlog.
- **Failed attempt:** a rate that never rises. It showed nothing, but lost votes above 160,000 suspicious records a second.
- **Rejected:** sending the excess over the rate unpadded. A prober who fills the rate would read the exact count again.
- **Cost:** 40 Mbit/s for each separate collector, and up to 4 times a flood's counts. An observer still sees a flood's start and rough size.
- **Test:** `sizes_and_times_on_the_link_do_not_depend_on_traffic_within_its_rate` and `flood_above_the_configured_rate_loses_nothing_and_shows_only_a_coarse_step` in the collector's `link.rs`.
