# A restart left an alert firing, so the next flood paged nobody

**Fixed.**

- **Found by** an independent model that tested the outputs. After a restart in a flood's last 80 s, Alertmanager kept the alert for its `resolve_timeout`, and a second flood continued it without a notification.
- **Cause:** a receiver resolved only the alerts that it had posted itself since its start or the last reload.
- **Fix:** a receiver starts with the assumption that each of its alerts may be firing. It resolves those without a cause once the process has run for a flood window, which is also when the event log ends an earlier process's floods.
- **First attempt:** it resolved every alert without a cause. An independent model that tested the fix saw Alertmanager announce the end of a flood that had never fired, beside another alert of
  the same group. The receiver now asks which alerts are active, and resolves all only if that request fails.
- **Rejected:** reading the announced floods from the store. The alerts must work with a full or hung disk.
- **Cost:** one GET request after each start and reload.
- **Test:** `alert_of_a_flood_that_ends_across_a_restart_is_resolved` in `crates/sodalis/tests/gateway/receivers.rs`, with the real Alertmanager, and `alert_that_has_never_fired_is_not_resolved`.
