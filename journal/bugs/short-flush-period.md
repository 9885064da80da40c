# Short records that were flushed every 7 s made a false flood

- **Found by** the tests of [the fix for short timeouts](short-active-timeout.md). `reproductions/formats/flush-period-gives-false-flood.py` shows it.
- **Symptom:** 90,000 packets a second in single samples were a flood in each epoch with two flushes.
- **Cause:** a record under 2 s does not show that it follows another.
- **Fix:** the counter measures each exporter's period from the silences between its arrivals (`flush_periods.rs`). What one epoch gets beyond 10 s of flushes
  counts in the next, up to the packets that the previous flush had for the same destination and vector. So a rise counts at once. In a file, ordered end times stand for arrivals.
- **Cost:** a lookup for each batch, and one for each flood-vector record of such an exporter (not measured). About 6 MiB a listener.
  An exporter that sends nothing but regular pulses looks the same, so they count at their mean rate.
- **Open:** a record counts in at most two epochs, which cannot level periods over 10 s such as 13 s. Nothing is deferred before an exporter's fourth flush,
  if it is never silent for 1.5 s, or beyond 50,000 records an epoch and listener.
- **Tests:** `single_samples_keep_their_rate_at_any_flush_period_up_to_the_epoch` replaces an expected failure, whose two exports could equally have been two pulses.
  Also `first_flush_of_a_flood_counts_in_its_own_epoch`, and the expected failures `single_samples_that_are_flushed_every_13_s_are_no_flood`,
  `flushes_of_an_exporter_that_is_never_silent_are_no_flood` and `flushes_of_133_000_single_samples_are_no_flood`, in `sodalis-detect`.
