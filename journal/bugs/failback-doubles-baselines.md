# Traffic that moved to another exporter and back hid a flood

- **Found by:** An independent model that reviewed the [recovery of baselines](restart-forgets-exporter-outage.md).
- **Symptom:** After 300,000 SYNs a second had used a backup router for 400 s, a flood of 200,000 had no alert.
- **Cause:** A feed that began during another's outage counted as further traffic when that one returned, even if it then fell silent.
- **Fix:** It counts only while it is active. Once it has missed two exports, the rise is taken back.
- **Cost:** A flood in those first epochs is reported late. If the backup router keeps exporting other traffic, the baselines still rise, and fall as after any drop.
- **Test:** `traffic_that_moves_to_another_exporter_and_back_hides_no_flood`.
