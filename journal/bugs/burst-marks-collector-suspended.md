# Bursts on a small socket buffer named the member

- **Found by** an independent model that checked the new loss marks.
- **Symptom:** with a buffer of 1 MiB and no pause, bursts made a member partial as `collector_suspended` in 10 of 10 epochs.
- **Cause:** the [shorter limit of starvation](short-pause-overflows-small-buffer.md), 60 ms, is reached by two receive timeouts of an idle listener, which the kernel rounds up.
- **Fix:** a batch that drains the socket takes the listener's own wait off its starvation.
- **Cost:** none.
- **Test:** `burst_that_overflows_the_small_buffer_of_an_idle_listener_names_no_member` in the collector's `epoch_counter/tests.rs`.
