# One late flush, or jitter in a capture, made a false flood

- **Found by** an independent model that checked the clients.
- **Symptom:** 80,000 packets a second in single samples were a flood after one flush came 1.5 s late, or if flushes came 20 ms before or after a whole second.
- **Cause:** one gap that differed from the period by over 1 s discarded the period. A file's times of export are whole seconds, so its gaps were 9, 10 and 11 s.
  An epoch with two flushes also forgot part of what it had deferred.
- **Fix:** the period is the mean of those of the last 8 gaps that are near their median, and only two equal outliers replace it (`flush_periods.rs`). The backlog is tracked up to a whole epoch.
- **Set aside, without an implementation:** a capture's own timestamps would not help an IPFIX file, which has only whole seconds.
- **Failed attempt:** the median alone is wrong if the gaps alternate between 4 and 6 s, so gaps within 2 s of each other all count.
- **Cost:** 8 gaps for each exporter, which are sorted once a flush.
- **Open:** a record counts in at most two epochs, so a flush whose period and delay exceed 10.5 s can still raise one epoch, unless the period divides the epoch.
  A late flush that holds more than the previous one counts its excess at once, like the start of a flood.
- **Tests:** `single_samples_keep_their_rate_after_a_delayed_or_lost_flush`, `single_samples_keep_their_rate_if_jitter_changes_the_whole_second_of_a_flush`, the expected failures
  `flush_that_is_late_by_half_a_period_of_9_s_is_no_flood` and `flush_that_covers_two_periods_is_no_flood`, and `reproductions/formats/uneven-flush-gives-false-flood.py`.
