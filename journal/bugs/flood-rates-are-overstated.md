# Flood rates were overstated up to sevenfold

- **Found by:** An independent model that tested daily operation.
- **Symptom:** A flood of 200,000 packets a second that moved to another /24 every 10 s had the level 1,000,000 in the signed result. A flooded /24 was counted again in its /16.
- **Cause:** Alerts are held for 60 s with their last rate. The detector and the gateway added them as if they were concurrent and disjoint.
- **Fix:** Each alert keeps its rate for each epoch in which its packets flowed. A total is the highest sum within one epoch, and the gateway takes it from the detector. A region's rate excludes its prefixes with an alert.
- **Rejected:** Adding only the alerts of the latest epoch. That loses the floods of a router that exports once a minute.
- **Test:** `missed_floods::total_rates` in `sodalis-detect`, and `summary_has_the_concurrent_rates_until_the_last_flood_ends` in `sodalis-gateway`.
