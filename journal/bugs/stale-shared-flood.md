# The dashboard showed a shared flood without results

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** with two groups down, a flood was "also at others", and its lane ran "until now".
- **Cause:** both read the last result or the open event, however old.
- **Fix:** both require a published result that is not overdue. Otherwise the column says "unknown", and the lane ends at the last published epoch.
- **Cost:** none.
- **Test:** `shared_flood_is_unknown_without_current_results` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
