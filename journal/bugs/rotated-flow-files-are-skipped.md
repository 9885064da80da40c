# Rotated flow files were skipped

- **Found by** an independent model that tested daily operation.
- **Symptom:** `evaluate` and `replay` skipped `edge.pcap1` and `edge.pcap.2.gz` with a warning, and succeeded with a third of the records.
- **Cause:** the format came from the last extension, including its number.
- **Fix:** a number, a date or a time after the extension is ignored, before or after a compression's.
- **Cost:** none.
- **Test:** `rotated_file_has_the_format_of_its_original_name`.
