# A short pause overflowed a small socket buffer unmarked

- **Found by** the review of unmarked losses.
- **Symptom:** a pause of 0.3 s with a buffer of 1 MiB removed votes as `socket_full`.
- **Cause:** the starvation that counts as a fault assumed the default buffer.
- **Fix:** it follows the granted buffer, down to 60 ms. Below that, a listener's own waits would let traffic alone name the member.
- **Cost:** none.
- **Test:** `short_pause_that_overflows_a_small_buffer_names_the_member` in the collector's `epoch_counter/tests.rs`.
