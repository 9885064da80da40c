# Running totals counted again after an eviction

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Steady senders got flood votes at 30,000 records/s.
- **Cause:** An evicted flow's next record counted its whole total, and one-packet flows displaced large ones.
- **Fix:** Ended and small flows are evicted first. A hashed array keeps an upper bound on each evicted total, and only the excess counts.
  Evictions are counted.
- **Cost:** 8 MiB after the first eviction. Beyond the capacity, small flows count too little.
- **Test:** `continued_flows::evicted_total_counts_at_most_its_increase`, `large_flow_keeps_its_rate_while_small_ones_overflow_the_table` in
  `sodalis-flow`.
