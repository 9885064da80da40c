# New flows were taken for evicted ones

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** 0 of 100 scanners got a vote behind an exporter of running totals without times, at 4,000 flows/s.
- **Cause:** [The bound on evicted totals](totals-after-eviction.md) is shared by all flows of a slot, and erased each smaller first record.
- **Fix:** A total of up to 8 packets counts in full, unless its slot has its fingerprint.
- **Cost:** 4 MiB more after the first eviction. An evicted flow whose fingerprint was overwritten may count up to 8 packets again.
- **Test:** `continued_flows::new_probes_count_after_other_totals_were_evicted` in `sodalis-flow`.
