# A gateway with a failing disk showed receipts that a crash would lose

- **Found by:** A review of the known limits.
- **Symptom:** `/v1/submissions/{epoch}` answered `acknowledged` on a full disk, and had no receipts after a power loss.
- **Cause:** The answer came from the record that waited in memory for the next write.
- **Fix:** Such a record gets 503, with the disk's error. `backup` needs exactly those records, so `unsaved=true` returns them. Alarms are still shown at once, because hiding one would be worse.
- **Cost:** While the disk fails, the dashboard and `diagnose` cannot explain the newest submissions.
- **Test:** `record_is_shown_only_once_a_power_loss_keeps_it` in the simulation's `gateway` tests.
