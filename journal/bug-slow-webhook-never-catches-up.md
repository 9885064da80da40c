# Every compaction sent a slow reader back to the beginning

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** a webhook that needed over 60 s for the current listings never got them all.
- **Cause:** any compaction refused a position among the open events, although the deleted events could not affect them.
- **Fix:** such a reader continues until an event is deleted that is newer than its first read, so it has the whole `retention`.
- **Test:** `reader_of_the_open_events_continues_unless_a_later_event_is_deleted`.
