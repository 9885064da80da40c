# A firing alert could expire between two epochs

- **Found by** a review of the receivers.
- **Symptom:** none with Alertmanager's default `resolve_timeout` of 5 minutes. Posts were up to 30 s apart, so a shorter one could resolve an alert and page again.
- **Cause:** a firing alert has no `endsAt`.
- **Fix:** the firing alerts are repeated every 2 s between the epochs.
- **Rejected:** an `endsAt` in the future. If the gateway's clock is behind Alertmanager's, such an alert never fires.
- **Cost:** one request every 2 s while an alert fires.
- **Test:** `firing_alert_is_repeated_between_epochs` in `crates/sodalis/tests/gateway/receivers.rs`.
