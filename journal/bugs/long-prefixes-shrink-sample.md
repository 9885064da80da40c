# Unused prefixes longer than /24 shrank the sample

- **Found by** an independent model that read the guards.
- **Symptom:** with 9 unused /24s and 91 /26s, a sample of 8 was mostly /26s. The member monitored less than agreed, without a message,
  and a prober could tell that the rest of those /24s is in use.
- **Cause:** every prefix counted as one candidate, whatever its length.
- **Fix:** only whole /24s and /48s count. Longer prefixes fill up a sample only with `--allow-whole-space`.
- **Cost:** a member with too few whole prefixes now needs that option.
- **Test:** `prefixes_longer_than_24_neither_shrink_the_sample_nor_count_towards_its_size`.
