# A repair of the allowlist that failed was not repeated

- **Found by** an independent model that tested the gateway.
- **Symptom:** after a start on a full disk, the damaged file stayed until the next change or start, so the copy was the only one.
- **Cause:** only the start tried.
- **Fix:** a task repeats it every 5 s, under the lock of all writes.
- **Test:** `restarts::repair_of_the_allowlist_is_repeated_until_it_succeeds` in the `gateway` tests.
