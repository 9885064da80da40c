# A quiet exporter's sampling interval expired

- **Found by** an independent model that checked real exporters, with `reproductions/clients/quiet-exporter-loses-interval.py`.
- **Symptom:** when a sampling softflowd's flows became few, its records counted as unsampled, and a flood was missed.
- **Cause:** it repeats its options every 16 datagrams, and [the expiry](stale-sampling-interval.md) after 3.5 periods measured only time.
- **Fix:** the expiry also needs three times [the usual messages](burst-prolongs-stale-interval.md) between two announcements.
- **Cost:** if an exporter also becomes quiet, an interval that silently ends expires later, but within 90 minutes.
- **Test:** `options_lifetime::interval_that_is_announced_every_16_datagrams_survives_a_quiet_period` in `sodalis-flow`.
