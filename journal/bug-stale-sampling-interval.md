# An old sampling interval applied for ever

- **Found by:** An independent model that checked flow formats.
- **Symptom:** After a router stopped sampling, hosts at 200 packets/s were published as floods.
- **Cause:** An announced 0 was read as no statement, and options never expired.
- **Fix:** 0 removes the scope's interval. An interval expires after 3.5 of its longest refresh period, counted only while its exporter
  sends, or after 90 minutes without a known period.
- **Cost:** Open: if the exporter just stops announcing, its old interval applies until it expires. A shorter lifetime would turn a lost
  datagram into a drop and then a false surge.
- **Test:** `options_lifetime::interval_0_ends_sampling_at_once`, `interval_expires_after_three_missing_announcements` in `sodalis-flow`.
