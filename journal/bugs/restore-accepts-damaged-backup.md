# A restore accepted a damaged backup, and the checkpoint failed its results

- **Found by:** An independent model that tested backups.
- **Symptom:** With one flipped bit in `entries.redb`, `recovery export` and `recovery restore` succeeded. The nodes started with empty ledgers.
- **Cause:** Both commands only copied files, and a node replaces a corrupt ledger by itself.
- **Fix:** They verify the copy before it gets its name. Damaged or absent entries are an error. A damaged body is named, because the other results are still worth restoring.
- **Cost:** The commands read and hash every body.
- **Test:** `backup_with_damaged_entries_is_refused`.
