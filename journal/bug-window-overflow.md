# An overflowing scan window lost slow scanners unmarked

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** Under 1.9M spoofed probes an epoch, 30 of 40 slow scanners were missing with `truncated: false`.
- **Cause:** Only the eviction of a host above the threshold marked the report, and for one epoch.
- **Fix:** Any eviction, and any late probe without room, marks it until that probe would have expired. The benchmark accepts `truncated` in `spoofed-unused`, and still demands every source.
- **Failed or set aside:** An exact window would hold 114M random probes, which take over 150 MB at their entropy.
- **Cost:** **Still open:** above 2.1M probes an epoch, noise does not enter the window at all, and nothing is marked.
- **Test:** `memory_limit::report_is_incomplete_while_the_window_lacks_evicted_probes`, in `crates/sodalis-detect/tests/detection`.
