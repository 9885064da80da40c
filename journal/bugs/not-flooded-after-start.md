# The dashboard said "Not flooded" after a partial epoch

- **Found by** an independent model that used the product as a member's network engineer.
- **Symptom:** the card was green as soon as a restarted gateway had closed the rest of its first epoch.
- **Cause:** it required only a closed epoch and a datagram.
- **Fix:** `own_floods.is_known` is set once an epoch has closed after the first one with records.
- **Cost:** the card says "Unknown" for one more epoch.
- **Test:** `not_flooded_needs_a_whole_epoch_and_recent_records` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
