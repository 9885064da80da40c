# Records without times gave false floods

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A minute of packets counted in one epoch, without a warning.
- **Cause:** An unknown duration was read as 0.
- **Fix:** Such a record covers the time since its flow's previous one, or else the exporter's last measured active timeout. A warning names
  the fields. Until one flow has had three records, a record of 8 packets or more covers 60 s.
- **Cost:** Until then, a flood behind a short timeout shows late, or not at all if it lasts for one record. 0.2.0 showed it (`reproductions/formats/short-flood-without-times.py`),
  but its records equal those of an ordinary sender behind a timeout of 60 s. The checker's records now state a duration.
- **In a file,** one more pass measures the timeout from later exports, so the first datagram is no burst, and an early short flood is found.
- **Open:** A file with a single export still counts in one epoch. It has no other epoch, and its records state no rate, so any duration is wrong for some input.
- **Test:** `continued_flows::record_without_times_covers_the_active_timeout`, `first_record_without_times_is_no_burst`,
  `first_records_of_a_file_without_times_cover_the_timeout_that_later_exports_show`, and the expected failure `misread_feeds::only_export_of_a_file_without_times_is_no_burst` in `sodalis-flow`.
- **Also expected to fail:** `continued_flows::short_flood_without_times_counts_in_its_epoch`.
