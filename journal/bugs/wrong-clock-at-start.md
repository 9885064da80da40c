# A wrong wall clock at the start expired the list

- **Found by** an independent model that checked the connectors.
- **Symptom:** with the clock 1 h ahead, every entry expired and returned, and later events were dated an hour ahead.
- **Cause:** the wall clock stood in for consortium time until two groups answered.
- **Fix:** a list is confirmed only once the clock is synchronized, and the event log and its retention wait for that. An unsynchronized clock deletes no allowlist entry. Outputs with timeouts are reloaded after a step of the clock.
- **Test:** `wall_clock_changes_no_event_or_ban_before_the_groups_answer`. The allowlist and the reload have none.
