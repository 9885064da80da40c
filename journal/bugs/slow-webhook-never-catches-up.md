# Every compaction sent a slow reader back to the beginning

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** a webhook that needed over 60 s for the current listings never got them all.
- **Cause:** any compaction refused a position among the open events, although the deleted events could not affect them.
- **Fix:** such a reader continues until an event is deleted that is newer than its first read, so it has the whole `retention`.
- **The same kind:** a request that timed out was repeated at its full size. It now shrinks to a quarter, down to 128 events, until the receiver has caught up.
- **Tests:** `reader_of_the_open_events_continues_unless_a_later_event_is_deleted`, `webhook_that_times_out_on_a_full_request_gets_smaller_ones`.
  The reproduction waits 240 s instead of 150: its first compaction deletes undelivered events, so one new start is right.
