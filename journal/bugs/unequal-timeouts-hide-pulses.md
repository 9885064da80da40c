# Idle timeouts that differ by protocol hid the pulses of a flood

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** with 45 s for TCP and 15 s for other flows, only the first pulse was listed.
- **Cause:** the end times of all protocols together spanned over 28 s, like those of a flush.
- **Fix:** TCP, UDP and the other protocols have a span each. TCP records without ACK count with the others, because half-open connections have a timeout of their own.
  Within one of these classes, a wide span is no flush if the ends form separate short groups that the three preceding epochs had too.
- **Cost:** 24 bytes more, 52 in all, for each run of one exporter's records in a batch of counts.
- **Still open:** a pulse whose delay no steady traffic of its class has leaves the same sample of ends as a flush with few records. So does a delay that is too rare to be sampled in each epoch.
- **Test:** `idle_timeouts_that_differ_by_protocol_hide_no_pulse`, `steady_delays_that_differ_within_a_protocol_hide_no_pulse`, the expected failure `pulse_with_a_delay_of_its_own_is_listed`, and `reproductions/formats/unequal-timeouts-hide-pulses.py`.
