# One damaged line of a backup stopped all events

- **Found by** an independent model that checked the fixes of backups and restores.
- **Symptom:** a gateway that was restored from such a backup served no event, old or new.
- **Cause:** a backup keeps a damaged line of `events.jsonl`, and the import failed at it, on every retry.
- **Fix:** the import logs and skips the line. Readers already treat the restored events as incomplete.
- **Cost:** none.
- **Test:** `damaged_line_of_a_backup_stops_no_events`.
