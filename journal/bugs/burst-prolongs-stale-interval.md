# A burst of exports prolonged a stale sampling interval

- **Found by** an independent model that reviewed the decoders, with `reproductions/formats/burst-prolongs-stale-interval.py`.
- **Symptom:** 500 packets a second were a flood, 15 minutes after the last announcement of an interval with a period of 30 s.
- **Cause:** [the expiry](quiet-exporter-loses-interval.md) waited for a multiple of the most sets between two announcements.
- **Fix:** it uses the fewest messages that two consecutive periods have not exceeded. An exporter that refreshes by count has the same number in each.
- **Cost:** if such an exporter loses datagrams in two periods in a row and then becomes quiet, it can count as unsampled until its next announcement.
- **Test:** `earlier_burst_of_exports_does_not_delay_the_expiry` in `sodalis-flow`.
