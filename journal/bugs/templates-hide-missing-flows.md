# Templates without flow records passed for a working exporter

- **Found by** an independent model that used the product as a member's network engineer.
- **Symptom:** 140 s after the last record, the dashboard said "Not flooded", `diagnose` passed, and no alert fired.
- **Cause:** all three looked at datagrams, or at the totals since the start.
- **Fix:** an exporter's health has the time from its last record to its last datagram. The dashboard and `diagnose` use it, and `SodalisExporterSilent` reads the counter of records.
- **Cost:** a standby router that exports only templates now raises that warning. A separate collector of 0.4.0 does not send the new field, so only the alert covers it.
- **Test:** `templates_do_not_move_the_time_of_the_last_record` in `sodalis-flow`, `each_fault_fails_its_own_stage` of `diagnose`, `deploy/alerts.test.yml`, and `not_flooded_needs_a_whole_epoch_and_recent_records` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
