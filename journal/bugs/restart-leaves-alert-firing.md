# A restart left an alert firing, so the next flood paged nobody

**Fixed.**

- **Found by** an independent model that tested the outputs. After a restart in a flood's last 80 s, Alertmanager kept the alert for its `resolve_timeout`, and a second flood continued it without a notification.
- **Cause:** a receiver resolved only the alerts that it had posted itself since its start or the last reload.
- **Fix:** a receiver starts with the assumption that each of its alerts may be firing. It resolves those without a cause once the process has run for a flood window, which is also when the event log ends an earlier process's floods.
- **Rejected:** reading the announced floods from the store. The alerts must work with a full or hung disk.
- **Cost:** one post of resolved alerts after each start and reload, for which Alertmanager notifies nobody unless they were firing.
- **Test:** `alert_of_a_flood_that_ends_across_a_restart_is_resolved` in `crates/sodalis/tests/gateway/receivers.rs`, with the real Alertmanager.
