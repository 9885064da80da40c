# After the outage of one router, its unchanged traffic was a spoofed flood

- **Found by** an independent model that tested the clients.
- **Symptom:** one of two routers was silent for 4 minutes. Its steady 1.6M ACKs a second then raised an alert and a page for 15 minutes. With three such members, the signed results stated a flood.
- **Cause:** only the silence of a whole member counted as a loss. One silent feed lowered the baselines, which then may rise by only 25,000 packets a second in 300 s.
- **Fix:** when a feed returns from an outage, each baseline rises by that feed's own rate to its key, but no higher than its maximum of the last 30 to 60 minutes.
- **Rejected:** freezing the baselines while any feed is silent. A backup router with one sample in 100 s, or the former feed of a reload, would keep them at the daily peak, and hide floods.
- **Cost:** 32 bytes for each key, and a key that was busy stays for up to an hour. A flood on the returning feed is underestimated by at most that hour's ordinary decline.
- **Later:** the maximum now [survives a restart](restart-forgets-exporter-outage.md).
- **Tests:** `traffic_of_an_exporter_that_returns_from_an_outage_is_ordinary_and_a_flood_is_not`, and from the other side `return_of_a_quiet_exporter_does_not_undo_the_fall_of_other_traffic`.
