# A restart during an exporter's outage made its return a flood

- **Found by:** The fix for [an exporter's outage](exporter-outage-lowers-baselines.md), which left it open.
- **Symptom:** The returning traffic raised a lasting alert, also if another exporter had started during the outage.
- **Cause:** Neither the earlier baselines nor the length of the pause survived the restart. Two rules also restored a baseline, one for its fall and one for a warm-up in the outage, and a long outage with both got only the larger part.
- **Fix:** One rule has a limit for each case: the highest recent baseline, and that plus the warm-up's traffic. Both are saved, and each pause continues from the feed's saved last epoch.
- **Format:** The limits are a further entry of their key, before its baseline. Release 0.4.0 keeps the last entry of a key, so the version stays.
- **Test:** `restart_during_an_outage_of_an_exporter_causes_no_alert_at_its_return`, `exporter_that_starts_during_an_outage_across_a_restart_causes_no_lasting_alert` and `exporter_that_starts_during_a_long_outage_of_another_causes_no_alert_at_its_return`.
