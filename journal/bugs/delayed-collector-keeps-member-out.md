# A long delay on one collector's link kept the whole member out

- **Found by:** The checker's `link-delays` round, once a collector's fault no longer excused an absence.
- **Symptom:** While a separate collector's link had 0.3 to 1.5 s of delay, its gateway abstained: "the sketch was not ready in any of its slots". That was 11 of 329 epochs, in 4 of 20 such faults. The manual promises a partial member. No result was wrong.
- **Cause:** A close waited without a deadline for a collector whose messages kept arriving. Only a heartbeat that had already shown the epoch as counted started `MAX_COUNT_DELAY`, and on such a link it arrived too late for the late slot.
- **Fix:** After 0.8 s in which the gateway has run, the link is at fault unless there is evidence of load. That is a heartbeat which says that a listener is behind, or [a link whose frames arrive in time and at their rate](backlog-marks-delayed-link.md).
- **Cost:** Three fields in heartbeats and their responses. Counts that a faulty link delivers between 0.8 s and the late slot miss their epoch, also if that slot is later than by default. A listener that is behind still makes the whole member late or absent.
- **Tests:** `long_delay_of_one_link_does_not_keep_the_whole_member_out` in `crates/sodalis-collector/tests/collection/link.rs`, and `close_timeout.rs` beside it.
