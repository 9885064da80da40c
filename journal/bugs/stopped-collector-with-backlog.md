# A collector that stopped with a backlog lost votes unmarked

- **Found by** an independent model that reviewed the collector's link and moves, with `reproductions/core/stopped-collector-with-backlog-is-unmarked.py`.
- **Symptom:** a collector was paused 0.42 s after a close, while it delivered a burst. In 1 of 3 epochs a scanner was missing, and its member counted in full.
- **Cause:** the bytes before the stop sufficed for a full link, so the close's timeout gave `queue_full` without a check of the collector's silence.
- **Fix:** silence is checked first, and gives `collector_unreachable`. No timeout gives `queue_full`, so a later stop makes the member late or absent.
- **Test:** `collector_that_stops_with_a_backlog_names_the_member` in the collector's `close_timeout.rs`.
