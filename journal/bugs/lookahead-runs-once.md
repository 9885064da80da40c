# The lookahead ran once for a file

- **Found by:** An independent model that checked flow formats.
- **Symptom:** An exporter that started later lost its first data. An interval also applied to data from before sampling began.
- **Cause:** One scan supplied all definitions at the file's start.
- **Fix:** A second reader stays ahead, and supplies each first definition an hour early, or an interval 3.5 refresh periods early.
  An interval that its exporter does not repeat in 31 minutes of flows applies only from its announcement.
- **Cost:** Such a file is read twice in full.
- **Test:** `file_variants::lookahead_serves_each_exporter_that_starts_later`, `lookahead_leaves_the_data_from_before_sampling_unsampled`,
  `lookahead_leaves_the_data_before_an_exporters_only_announcement_unsampled` in
  `sodalis-flow`.
