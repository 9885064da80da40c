# A few nfdump rows at a multiple of the usual interval count as several samples

- **Found by:** An [audit](../audit.md) of the decoders against the specifications.
- **Symptom:** Among rows at 1 in 1,000, one sample at 1 in 2,000 on the same interface counts as two. The estimated packets are exact.
- **Cause:** The CSV does not state the interval.
- **Fix:** None is possible. One sample of B bytes at 2,000 and two at 1,000 print the same row, and flows of two equal packets are common.
  Halving such rows would take samples from the floods of every exporter with one interval. [Larger shares](../audit.md#scaled-nfdump-counters) get a warning.
- **Cost:** Open: such a sender is heavy from 5 samples instead of 10.
- **Test:** The expected failure `misread_feeds::few_nfdump_rows_at_twice_the_interval_are_single_samples` in `sodalis-flow`.
