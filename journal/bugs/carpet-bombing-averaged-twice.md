# A carpet bombing behind a flushing exporter was averaged twice

- **Found by** a test of the fix for [constant carpet bombing](carpet-bombing-becomes-baseline.md).
- **Symptom:** behind an exporter that flushed every 60 s, a carpet bombing with a mean of 3 thresholds was listed in its first flush, and not in the second.
- **Cause:** a region's total has the recurring bursts of its prefixes at their means. The region's own period divided those again.
- **Fix:** the region's excess gets back what the second division removes, up to the prefixes' means.
- **Test:** `carpet_bombing_behind_a_flushing_exporter_lists_only_its_sources_in_each_flush` in `sodalis-detect/tests/detection/carpet_bombing.rs`.
