# A source whose action changed had no nftables rule for a part of the update

- **Found by** the model that looked for the effects of updates that are not atomic.
- **Symptom:** when 9,000 reflectors became scanners, none had a rule after the first script.
- **Cause:** removals preceded additions, and the first script already dropped the rule of a set that was going to be empty.
- **Fix:** additions come first, and a set keeps its rule while it has pending changes.
- **Cost:** an exemption waits for the additions of its own update.
- **Not fixed:** after a crash, elements keep their earlier timeouts. Renewing all in every epoch is the load that differences avoid.
- **Test:** `nftables::source_whose_action_changes_has_a_rule_after_every_difference` in the `gateway` tests.
