# The dashboard assumed `min_reporters = 3`

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** with 4, a card said that a flood of "only one or two members" stays private.
- **Cause:** the number was part of the text.
- **Fix:** the text takes it from the status.
- **Cost:** none.
- **Test:** `text_has_the_configured_min_reporters` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
