# A collector's epochs lagged by its link's delay

- **Found by** an independent model that checked members.
- **Symptom:** with 250 ms of delay, probes 150 ms after a close voted in the closed epoch.
- **Cause:** the collector took the gateway's reading as it was on arrival.
- **Fix:** it bounds the readings of its heartbeats as a gateway does those of the groups, with the same limits.
- **Cost:** as for a gateway.
- **Test:** `delay_of_the_link_causes_no_unmarked_error` in the collector's `clock.rs`, and `uncertain_time_is_a_loss_of_each_epoch_that_it_touches`.
