# `backup` took a hung gateway for a stopped one

- **Found by:** A review of the code.
- **Symptom:** After a timeout or a broken connection, the command copied no events and no database, and exited with 0.
- **Cause:** Every error of the HTTP client counted as an absent gateway.
- **Fix:** Only a connection that cannot be opened does.
- **Cost:** A backup fails if the gateway stops during one of its requests.
- **Test:** `commands::backup::tests::hung_gateway_is_not_taken_for_a_stopped_one` in `sodalis`.
