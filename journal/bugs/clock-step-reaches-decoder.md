# A step of the wall clock discarded templates and running totals

- **Found by** an independent model that checked the core under faults.
- **Symptom:** after a start with the clock 1 h ahead and its correction, every new flow with running totals was dropped, unmarked. A step of 2 h
  forward expired all NetFlow v9 templates.
- **Cause:** the decoder measured ages in the wall time of arrivals.
- **Fix:** a listener gives it the wall time of its start, continued by the monotonic clock. An exporter's skew is now against consortium time.
- **Cost:** none.
- **Test:** `step_of_the_wall_clock_does_not_reach_the_decoder` in the collector's `epoch_counter/tests.rs`.
