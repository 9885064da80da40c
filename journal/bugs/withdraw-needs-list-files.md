# `--withdraw` failed on an error in a list file

- **Found by** an independent model that checked the clients.
- **Symptom:** after a typo in a prefix list and a restart, the blackhole routes stayed.
- **Cause:** it read and validated the whole configuration.
- **Fix:** it reads only `member` and `[blocklist]`.
- **Test:** `withdrawal_ignores_errors_outside_the_blocklist_table`.
