# A gateway served a saved event with a flipped bit

- **Found by:** An independent model that tested backups.
- **Symptom:** After a restore from `events.jsonl`, an id named another address. A backup in between had kept the damaged line, although the gateway had the intact one.
- **Cause:** The lines have no checksum, and were compared only by id and time.
- **Fix:** `line-checksums-v1` has a hash of each line. `backup` removes a line that matches none, which lets the gateway's copy take its place, and a restore skips it.
- **Rejected:** A field in each line, because scripts read the file as the API's events. Always preferring the gateway's line, which misses a damaged id and every event beyond the retention.
- **Failed attempt:** A name that began with `events` broke a script that reads `events*`.
- **Cost:** 8 bytes for each event. Lines of release 0.4.0 are unchecked until the next backup.
- **Test:** `damaged_line_is_taken_from_the_gateway_again_or_removed` and `saved_event_that_does_not_match_its_checksum_is_not_restored`.
