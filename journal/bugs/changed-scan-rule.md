# A stricter or longer scan rule dropped scanners unmarked

- **Found by:** An independent model that checked administration.
- **Symptom:** After a version raised `scan_min_probes` or `scan_window_seconds`, scanners were missing for several epochs.
- **Cause:** The window keeps only what the rule in force needs.
- **Fix:** Every member has a window gap while its window includes an epoch whose rules kept less. That follows from the signed history alone, so it shows nothing about a member. A raised `scan_min_destinations` also forgets the old verdicts.
- **Cost:** The scanners are still missing for that time, now marked. Keeping all probes for any future rule is unbounded.
- **Test:** `settings::rule_that_needs_discarded_records_is_a_window_gap` in `sodalis-collector`, and `allowlist::raised_target_threshold_applies_to_earlier_scans` in `sodalis-detect`.
