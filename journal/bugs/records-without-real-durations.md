# Records of a whole minute counted as bursts

- **Found by:** An independent model that compared the collector with public reports about exporters.
- **Symptom:** With equal start and end times, or with uptimes in seconds, steady DNS servers got votes at each export. There was no warning, and `export_interval` had no effect.
- **Cause:** Any stated duration was believed, even 0 ms for 12,000 packets.
- **Fix:** An exporter has no times if it has sent records of 4 packets for 65 s, and none that lasted over 200 ms. With `export_interval`, that holds from the start. One longer record ends it.
- **Cost:** An exporter that really flushes five times a second needs `export_interval = 1`, and the warning says so.
- **Test:** `exporter_whose_records_never_last_has_no_times`.
