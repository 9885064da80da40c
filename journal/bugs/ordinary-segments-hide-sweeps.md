# Ordinary bare ACKs hid ACK sweeps

- **Found by:** An independent model that read the detector.
- **Symptom:** Once an epoch's ordinary bare ACKs had filled their table, no later sweep of that epoch got a vote. The result had no mark.
- **Cause:** The full table refused every new source port, although nearly all its entries had one target and would never get another.
- **Fix:** The full table forgets the source ports with one target, and keeps those with several. The warning counts the forgotten ones.
- **Cost:** A sweep loses its first probe if an eviction follows it before the second, which can put one of exactly 48 targets below the threshold.
- **Still open:** A sweep is missed if a whole table of ordinary segments arrives between each two of its probes. By default, that takes about 50 times the earlier rate
  for an even sweep of 48 targets. A mark [would show the member's traffic](full-used-space-table-is-unmarked.md).
- **Test:** `sweep_among_more_ordinary_segments_than_the_table_holds_is_reported`. `sweep_between_many_ordinary_segments_is_listed_or_marked` is expected to fail.
- **A leak of the first version,** which an independent model found by reading: two evictions of one epoch had the same secret limit, so their difference showed the ordinary bare ACKs without noise. `SweepLimit` is now new after each eviction; see `limit_is_new_after_each_eviction`. A prober that averages over 10 epochs still estimates 0 to 1M ordinary segments to 72,000, against 306,000 by guessing: `evictions_of_sweeps_show_no_ordinary_count` is expected to fail.
  More noise does not help, because a burst within a millisecond measures the limit without the ordinary segments. A filter for the first segment of each source port would raise the limit to millions, but its false positives
  would list sweeps of 47 targets at a rate that shows the same count. Only a table for a member's whole capacity, of about 600 MB, has no such channel.
