# `since` resumed across lost events

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** after a start from an old or empty disk, a consumer got no 410, and kept an expired source.
- **Cause:** the request could precede the recording of the loss, and a log without earlier events accepted every time.
- **Fix:** a time after the last stored event waits for the catch-up, and every time in a loss gets 410. A time before the consortium's first epoch is no position of a consumer, and reads from the beginning.
- **Test:** `lost_event_log_answers_503_until_it_has_the_list_and_then_410`.
