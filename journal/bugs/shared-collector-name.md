# One of two collectors with the same name was missed for one epoch only

- **Found by** an independent model that read the collector's code.
- **Symptom:** in a test, the member counted in full from the second epoch after one of the two had stopped.
- **Cause:** the gateway took any process with that name for the stopped one's successor.
- **Fix:** it stores how many processes of a name have run together at a close, and expects that many.
- **Cost:** a [moved collector](moved-collector.md) counted as two. The collectors' copies of the
  list lack the number, so a gateway that loses its disk learns it anew.
- **Tests:** `one_of_two_collectors_with_the_same_name_is_missed_until_it_returns` and `successor_that_starts_at_once_is_no_second_process` in the collector's `losses.rs`.
