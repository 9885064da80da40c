# An old sampling interval applied for ever

- **Found by:** An independent model that checked flow formats.
- **Symptom:** After a router stopped sampling, hosts at 200 packets/s were published as floods.
- **Cause:** An announced 0 was read as no statement, and options never expired.
- **Fix:** 0 removes the scope's interval. An interval expires after 3.5 of its longest refresh period, counted only while its exporter
  sends, or 90 minutes after a restart. If the sequence numbers show that no datagram was lost, it ends after 1.25 periods, and at least 5 s late.
- **Cost:** An exporter whose refresh period is raised counts as unsampled until its next announcement.
- **Open:** Until an announcement is due, the export of a router that has stopped sampling at 1 in N equals that of one whose senders have become
  N times faster. Any rule that spares the first hides the second, so no decoder can fix that time.
- **Test:** `options_lifetime::interval_0_ends_sampling_at_once`, `interval_expires_after_three_missing_announcements`,
  `exporter_that_silently_stops_sampling_is_unsampled_at_its_next_refresh`, and the expected failure `..._before_its_next_refresh` in `sodalis-flow`.
