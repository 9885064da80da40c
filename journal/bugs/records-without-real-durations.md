# Records of a whole minute counted as bursts

- **Found by:** An independent model that compared the collector with public reports about exporters.
- **Symptom:** With equal start and end times, or with uptimes in seconds, steady DNS servers got votes at each export. There was no warning, and `export_interval` had no effect.
- **Cause:** Any stated duration was believed, even 0 ms for 12,000 packets.
- **Fix:** An exporter has no times if it has sent records of 4 packets for 65 s, and none that lasted over 200 ms. With `export_interval`, that holds from the start. One longer record ends it.
- **Regression:** An independent model that tested the fix found that an exporter of single samples with scaled counts lost a flood of 15 s. An exporter now keeps its durations
  while each of its records has no sampling interval above 1, and at least 16 packets of one length. `scaled_single_samples_keep_their_duration` shows it.
- **Cost:** An exporter with one time field that flushes every few seconds, or that scales by less than 16, needs `export_interval`, and the warning says so.
- **Test:** `exporter_whose_records_never_last_has_no_times`.

## A restart believed the durations again

- **Found by:** An independent model that tested the fix.
- **Symptom:** 30 steady servers were published at the first export after three gateways had restarted.
- **Cause:** The verdict on an exporter was lost with the process.
- **Fix:** The file of known exporters has it, under a key that release 0.4.0 ignores.
- **Open:** A new exporter's durations are believed for 65 s. Its records equal true bursts until then, and spreading those would hide every short flood after a start. An exporter with one time field that flushes often still needs `export_interval`: [inferring that](../record-times.md) listed steady senders. Both are expected failures.
- **Test:** `restarted_decoder_does_not_believe_false_durations_again`, and `restarted_collector_remembers_an_exporter_without_real_durations` in `sodalis-collector`.
