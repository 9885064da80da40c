# `own-sources` covered less than `--since` without saying so

- **Found by** a review of the reports.
- **Symptom:** an export of 30 days from a gateway with a shorter history looked complete.
- **Cause:** only the JSON format had the searched and the missing periods.
- **Fix:** the command warns of both on standard error, and the dashboard states the start of a shorter history.
- **Cost:** the command makes two requests.
- **Test:** `command_warns_if_the_history_is_shorter_than_since` in `crates/sodalis/tests/gateway/own_sources.rs`.
