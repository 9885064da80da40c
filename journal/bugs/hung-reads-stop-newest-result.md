# Three hung reads stopped the newest result in the API

- **Found by:** An independent model that tested the clients.
- **Symptom:** While the data disk hung, three requests for old results made `/v1/epochs/latest` and `/v1/stream` wait.
- **Cause:** The API decoded and serialized the newest result on the three threads that also read the disk.
- **Fix:** That work has threads of its own, for one result at a time.
- **Cost:** Two short-lived threads for each result that a client reads. Requests for events and history still share the three threads.
- **Test:** `hung_output::newest_result_is_served_while_reads_of_an_older_one_hang` in the `gateway` tests.
