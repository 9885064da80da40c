# A reload of the member's own rules removed votes without a mark

- **Found by:** An independent model that tested configuration changes.
- **Symptom:** After a reload that raised `scan_min_probes` or shortened the allowlist, scanners that met the new rules had no vote, and the results named nobody.
- **Cause:** The window keeps only what the current rules need. Only a configuration version started a window gap.
- **Fix:** `Intake::update_member` compares the rules in effect before and after. `allowlist remove` and an entry's expiry pass through it too.
- **Cost:** Results name the member in `window_gap_contributors` for one scan window after such a change.
- **Test:** `own_rule_that_needs_discarded_records_is_a_window_gap` in `sodalis-collector`.
