# A backup replaced an intact API token by a damaged one

- **Found by:** An independent model that tested backups.
- **Symptom:** `backup` exited with 0, and the restored gateway did not start.
- **Cause:** It copied the bytes unchecked.
- **Fix:** An invalid token is an error. A valid one may still be damaged, or be that of an empty disk, so the one that it replaces moves to `replaced-tokens/`.
- **Cost:** A revoked token stays in the backup, where no gateway reads it.
- **Test:** `damaged_or_new_token_destroys_no_saved_one`.
