# An overflowing scan window lost slow scanners unmarked

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** Under 1.9M spoofed probes an epoch, 30 of 40 slow scanners were missing with `truncated: false`.
- **Cause:** Only the eviction of a host above the threshold marked the report, and for one epoch.
- **Fix:** Any eviction, and any late probe without room, marks it until that probe would have expired, also across a restart. So do noise of over 2.1M hosts an epoch, which does not enter the window, and probes that the limit on rows drops. The benchmark accepts `truncated` in `spoofed-unused`, and still demands every source.
- **Failed or set aside:** An exact window would hold 114M random probes, which take over 150 MB at their entropy.
- **Cost:** A result is `truncated` for 600 s after such a flood of unused space at three members. Two tests that expected no mark there now demand it. The saved window has one more field.
- **Test:** `memory_limit::report_is_incomplete_while_the_window_lacks_evicted_probes` and `report_is_incomplete_if_noise_has_no_room_in_the_window`, in `crates/sodalis-detect/tests/detection`.
