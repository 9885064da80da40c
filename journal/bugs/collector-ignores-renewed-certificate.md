# A collector kept its old certificate

- **Found by** an independent model that tested configuration changes.
- **Symptom:** after `keys issue`, the collector was cut off when its old certificate expired, and its member was partial in every epoch.
- **Cause:** only `Participant`, which nodes and gateways use, watched `tls.pem`.
- **Fix:** all three roles run `follow_certificate`.
- **Test:** `collector_takes_up_a_renewed_certificate`.
