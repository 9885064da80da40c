# A node never retried a failed deletion of shares

- **Found by** an independent model that tested privacy.
- **Symptom:** `shares/` was read-only for 10 s while an epoch became final. The node kept that epoch's files for as long as it ran. Two such disks in different groups disclose every report.
- **Cause:** the node forgot the paths before it unlinked them, and only a start listed the directory. Torn files and failed writes had the same flaw.
- **Fix:** a path stays in a set until its unlink succeeds, and the deletion loop retries the set every 1.2 s, with one job at a time.
- **Cost:** none. While the disk refuses, the only sign is still one log line, besides the disk probe if writes fail too.
- **Test:** `failed_deletion_is_retried`.
