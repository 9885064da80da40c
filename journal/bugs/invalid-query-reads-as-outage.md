# An invalid trend key read as an unreachable gateway

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** `#trend_key=zzz` showed "The gateway cannot be reached".
- **Cause:** axum refuses a malformed query, path or body in plain text, which the dashboard takes for a proxy's answer. The commands lost the cause too.
- **Fix:** one layer converts these refusals to the API's JSON errors.
- **Cost:** none.
- **Test:** `invalid_trend_key_shows_the_error_of_the_api` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
