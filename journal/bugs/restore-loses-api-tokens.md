# A restored gateway refused all its clients

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** After a restore from a backup, bouncers, firewalls and Prometheus got 401.
- **Cause:** The generated tokens are in the data directory, and the backup omitted them.
- **Fix:** `backup` copies them. `recovery export` does not.
- **Rejected:** Generating them in the key directory, which the service cannot write.
- **Cost:** A member's backup holds two secrets, and restores the tokens of its last run.
- **Test:** The deployment guide's test in the `cluster` tests lists the files of a member's backup.
