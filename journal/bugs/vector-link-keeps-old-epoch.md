# A current vector's link kept an old epoch selected

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** a click under "Flooded now" led to "Nothing in this epoch matches".
- **Cause:** the link cleared the filters, but not the epoch.
- **Fix:** it clears the epoch too.
- **Cost:** none.
- **Test:** `link_of_a_current_vector_leaves_an_old_epoch` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
