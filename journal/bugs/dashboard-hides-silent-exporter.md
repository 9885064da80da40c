# A wrong wall clock hid a silent exporter on the dashboard

- **Found by** an independent model that checked privacy and access.
- **Symptom:** with the clock 30 minutes ahead, a dead exporter was shown as sending.
- **Cause:** the last arrival was in the collector's wall time, and was compared with consortium time.
- **Fix:** the listener converts it when it reports its health.
- **Cost:** none.
- **Test:** `arrival_time_of_a_wrong_wall_clock_is_converted_to_consortium_time` in the collector's `epoch_counter/tests.rs`.
