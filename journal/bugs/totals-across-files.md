# A running total counted again in the next replayed file

- **Found by:** A review of [the fix for restarts](totals-counted-again-after-restart.md).
- **Symptom:** A flow that started in a rotated file's last minute counted its packets again.
- **Cause:** Each file had its own flow table.
- **Fix:** Files of one member that share an exporter and follow each other within 30 minutes pass their flow tables on.
- **Cost:** Such files are read a second time, one after another, if they have totals or continued flows. Text files are not linked: they have no totals.
- **Test:** `rotation::tests::running_total_that_spans_files_counts_only_its_increase` in `sodalis-testbed`.
