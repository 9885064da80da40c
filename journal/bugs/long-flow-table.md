# Ordinary long flows hid a flood

- **Found by** an independent model that checked the answers.
- **Symptom:** beside 400,000 ordinary records of 60 s an epoch, 1,000 reflectors were missing, unmarked.
- **Cause:** at its limit the list of long flows dropped its slower records, and their packets left the destinations' totals.
- **Fix:** dropped records still add to the totals of their later epochs. Those of the lightest sources to destinations without a surge go first. A flood that has lost any makes the report incomplete.
- **Cost:** a flood whose own long records exceed the list is marked, and not exact.
- **Test:** `long_flows_beyond_their_limit_hide_no_flood` and `flood_whose_own_long_flows_are_dropped_keeps_its_rate_and_marks_the_report` in `sodalis-detect/tests/detection/missed_floods.rs`.
