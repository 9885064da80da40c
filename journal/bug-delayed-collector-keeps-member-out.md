# A long delay on one collector's link keeps the whole member out (open)

- **Found by:** The checker's `link-delays` round, once a collector's fault no longer excused an absence.
- **Symptom:** While a separate collector's link had 0.3 to 1.5 s of delay, its gateway abstained: "the sketch was not ready in any of its slots". That was 11 of 329 epochs, in 4 of 20 such faults. The manual promises a partial member. No result was wrong.
- **Cause:** A close waits without a deadline for a collector whose messages keep arriving. Only a heartbeat that has already shown the epoch as counted starts `MAX_COUNT_DELAY`, and on such a link it arrives too late for the late slot.
- **Not attempted:** A plain deadline would also mark a collector that only traffic has delayed. A heartbeat could carry its sending time instead: if none from after the close has arrived by the late slot, the link is at fault.
- **Test:** The expected failure `long_delay_of_one_link_does_not_keep_the_whole_member_out` in `crates/sodalis-collector/tests/collection/link.rs`.
