# A low override turned the carpet-bombing rule off

- **Found by** an independent model that checked the answers.
- **Symptom:** with one override below the member's threshold, a carpet bombing elsewhere was missed.
- **Cause:** every region took the lowest override as its threshold, and left out the prefixes with a higher one.
- **Fix:** a region's threshold is that of the longest override that covers all of it, or the member's.
- **Cost:** none.
- **Test:** `override_changes_the_carpet_rule_only_where_it_applies` in `sodalis-detect/tests/detection/missed_floods.rs`.
