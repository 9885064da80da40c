# The warm-up stalled between periodic exports of long records

- **Found by** an independent model that fixed [the flushes of an only exporter](only-exporter-flushes.md), and traced by another that reviewed that fix.
- **Symptom:** a member's only exporter sent records of 60 s once a minute. `evaluate` never reported five senders of 50,000 packets a second each that started after 400 s. 0.2.0 did, in 13 epochs.
- **Cause:** only short records show a flush by their end times. So each silence counted as an outage, which restarted the warm-up of long records, for up to 21 exports.
- **Fix:** a silence after a burst of at most two epochs counts towards the warm-up, if the previous silence also followed one and was at most one epoch shorter (`feeds.rs`). That includes the epochs that `replay` and `evaluate` skip.
- **Cost:** repeated outages of that pattern, in which no loss is noticed, no longer prolong a warm-up. It still takes up to four exports.
- **Tests:** `warm_up_advances_between_periodic_exports_of_long_records`. `lost_export_prolongs_the_warm_up_of_long_records` shows that a lost export still counts as an outage.
