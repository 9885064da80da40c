# An exporter that was added within 30 minutes of an upgrade got no warm-up

- **Found by** an independent model that checked the operator's tools, as a lead.
- **Symptom:** in a test, the new exporter's steady senders were listed.
- **Cause:** 0.2.0 saved no exporters, so each one that appeared before the baselines would be stale was taken to be in them.
- **Fix:** that ends 140 s after the first exporter's first record, by when each running exporter has exported (`feeds.rs`).
- **Cost:** a collector that is upgraded later gets a warm-up, which learns a running flood. An exporter that is added within the 140 s still gets none.
- **Test:** `exporter_that_is_added_after_an_upgrade_gets_a_warm_up` in `sodalis-detect`.
