# The first blocklist waited for the event store

- **Found by** a model that reviewed the code, and an independent one that reproduced it.
- **Symptom:** after a start, `/v1/blocklist` answered 503 for as long as the event store was being verified.
- **Cause:** the list read from the store since when each entry had been listed, without a timeout.
- **Fix:** it waits 3 s, and is then published without those times. They are restored before the first event is derived.
- **Cost:** with a slow store, `since` is too late until then, and a full list can exchange entries of equal strength.
- **Test:** `first_list_and_its_bans_do_not_wait_for_the_event_store`.
