# Idle timeouts that differ by protocol hid the pulses of a flood

**Open.** The code and Rust tests named below are those of 89d3bcfe and 2b12c093, which CI failed and which are reverted. CI runs the script as an expected failure.

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** with 45 s for TCP and 15 s for other flows, only the first pulse was listed.
- **Cause:** the end times of all protocols together spanned over 28 s, like those of a flush.
- **Fix:** TCP, UDP and the other protocols have a span each. TCP records without ACK count with the others, because half-open connections have a timeout of their own.
- **Cost:** 16 bytes more for each exporter in a batch of counts.
- **Still open:** delays that differ within one of these classes, as behind a relay, look like a flush.
- **Test:** `idle_timeouts_that_differ_by_protocol_hide_no_pulse`, and `reproductions/formats/unequal-timeouts-hide-pulses.py`.
