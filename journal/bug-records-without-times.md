# Records without times gave false floods

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A minute of packets counted in one epoch, without a warning.
- **Cause:** An unknown duration was read as 0.
- **Fix:** Such a record covers the time since its flow's previous one, or else the exporter's last measured active timeout. A warning names
  the fields. Assuming 60 s from the start was dropped, because it hides the floods of exporters with short timeouts.
- **Cost:** Open: until one flow has had two records, a record counts in one epoch.
- **Test:** `continued_flows::record_without_times_covers_the_active_timeout` in `sodalis-flow`.
