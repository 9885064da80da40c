# Backed-up events could not be restored

- **Found by** the developers, who stated it in the manual.
- **Symptom:** a restored gateway started an empty feed.
- **Cause:** a restored log would have reused ids.
- **Fix:** a new log imports `events.jsonl`, and records a loss after its last event.
- **Cost:** the import holds the file in memory.
- **Test:** `events_of_a_backup_are_restored`, `backup_restores_the_events_and_the_open_listings`.
