# "Latest changes" ended silently after 50 rows

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** after 10 minutes of typical traffic, the list no longer covered its period, and lacked the member's own floods.
- **Cause:** the summary kept only the newest 50 rows of all types.
- **Fix:** it keeps those of 24 hours. The limit applies separately to the blocklist and to each other type, the response counts the omitted rows, and the page has a link to more.
- **Cost:** a few MB of memory once the timeline has been requested.
- **Test:** `routine_changes_displace_no_flood_and_further_ones_can_be_shown` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
