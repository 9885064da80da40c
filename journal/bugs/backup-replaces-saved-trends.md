# A backup replaced its snapshot by one without the old trends

- **Found by:** An independent model that tested backups and recovery.
- **Symptom:** After a gateway had replaced its damaged store, the next `backup` exited with 0, and a restore had only the totals within `retention`.
- **Cause:** The new snapshot was renamed over the old one without a comparison. A restored gateway also deleted the backup's older results before it had added them up.
- **Fix:** The new snapshot takes from the old one each hour of which that covers more epochs. A snapshot that it does not continue moves to `replaced-snapshots/`, and one that is ahead of the gateway's database stays in place. The gateway [keeps the results that its store lacks](size-limit-restart-loses-history.md).
- **Rejected:** Only keeping the old file under another name. A default restore would still have lost the trends.
- **Cost:** Each backup reads and verifies its previous snapshot. An hour that both cover in part [needed a further fix](backup-keeps-one-part-of-an-hour.md).
- **Test:** `trends::backup_keeps_the_totals_that_the_gateway_has_lost` in `sodalis-history`.
