# Lists and streams of results ignored the catch-up

- **Found by** an independent model that checked the clients.
- **Symptom:** after a start, `/v1/epochs` was an empty 200, and `/v1/stream` sent the whole downtime as new.
- **Cause:** both used the local head.
- **Fix:** a list that may lack epochs answers 503, and a stream waits, then starts at the epoch of its request.
- **Test:** `result_lists_and_streams_wait_for_the_catch_up`.
