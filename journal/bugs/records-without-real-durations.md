# Records of a whole minute counted as bursts

- **Found by:** An independent model that compared the collector with public reports about exporters.
- **Symptom:** With equal start and end times, or with uptimes in seconds, steady DNS servers got votes at each export. There was no warning, and `export_interval` had no effect.
- **Cause:** Any stated duration was believed, even 0 ms for 12,000 packets.
- **Fix:** An exporter has no times if it has sent records of 4 packets for 65 s, and none that lasted over 200 ms. With `export_interval`, that holds from the start. One longer record ends it.
- **Regression:** An independent model that tested the fix found that an exporter of single samples with scaled counts lost a flood of 15 s. An exporter now keeps its durations
  while each of its records has no sampling interval above 1, and at least 16 packets of one length. `scaled_single_samples_keep_their_duration` shows it.
- **Cost:** An exporter with one time field that flushes every few seconds, or that scales by less than 16, needs `export_interval`, and the warning says so.
- **Test:** `exporter_whose_records_never_last_has_no_times`.
