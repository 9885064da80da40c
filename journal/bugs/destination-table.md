# Traffic to many destinations hid a carpet bombing

- **Found by** an independent model that checked the answers.
- **Symptom:** ordinary traffic to 32,768 /48s hid 10 sources, unmarked.
- **Cause:** the table held 85,598 totals, and dropped the lighter half without a mark. Baselines too small to keep also left their region's.
- **Fix:** it holds 1M, and beyond that the report is incomplete and no baseline falls. Removed baselines decay within their region's.
- **Cost:** up to an eighth of the memory limit for each family, instead of a 32nd.
- **Test:** `many_destinations_hide_no_carpet_bombing_unmarked` in `sodalis-detect/tests/detection/missed_floods.rs`; `sparse_destinations_count_towards_the_baseline_of_their_region` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
