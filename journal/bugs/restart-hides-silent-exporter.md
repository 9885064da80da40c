# A restart ended the alert for a silent exporter

- **Found by** an independent model that checked the clients and alerts.
- **Symptom:** after a gateway's restart, `SodalisExporterSilent` never fired again.
- **Cause:** an exporter's series existed only from its first datagram.
- **Fix:** each listener stores its exporters, and reports those of the last day with counters of zero.
- **Cost:** a new file. A retired exporter alerts until a restart that is a day later, or follows the deletion of that file.
- **Test:** `exporter_that_is_silent_since_a_restart_keeps_its_metric_series` in the collector's `missing_flows.rs`.
