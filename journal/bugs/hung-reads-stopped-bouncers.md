# Three reads of an old result stopped all bouncers

- **Found by** an independent model that tested the outputs.
- **Symptom:** while the data disk hung, `/v1/blocklist` and the decisions no longer answered after three requests for a stored result.
- **Cause:** all handlers shared the API's three blocking threads, and an abandoned read kept its thread. The bouncers' lock was also held during a read of the event store.
- **Fix:** renderings and polls have three threads of their own, and reloads run outside the API. A poll waits at most 2 s for the bans of an earlier process, and a later poll applies them.
- **Cost:** clients can occupy six low-priority threads instead of three. Other requests that need a blocking thread, such as those for the newest result, still wait.
- **Test:** `firewalls_bouncers_and_reloads_are_served_while_reads_of_a_result_hang`.
