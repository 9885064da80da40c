# `backup` did not report that its events file had lost lines

- **Found by** an independent model that tested damaged backups.
- **Symptom:** `events.jsonl` was empty after an interrupted copy. The next backup exited with 0 without a message, and rewrote the checksums.
- **Cause:** it counted lines without a checksum, but no checksums without a line.
- **Fix:** it reports both.
- **Test:** `missing_lines_are_counted`.
