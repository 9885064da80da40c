# A restarted gateway was healthy before its collector counted

- **Found by:** The manual's known issues.
- **Symptom:** If a close fell between the health check and a listener's first reading, the member was partial for one more epoch than its administrator expected.
- **Cause:** The check waited for the groups' answers. A listener starts at its next batch after those, up to 25 ms later.
- **Fix:** `catching_up` lasts until each listener of the embedded collector has stated its first epoch.
- **Cost:** None.
- **Test:** `gateway_is_healthy_only_once_all_listeners_of_its_collector_count`.
