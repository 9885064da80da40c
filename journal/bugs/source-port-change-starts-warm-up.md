# A new source port started a warm-up that learned a flood

- **Found by:** An independent model that tested flow inputs.
- **Symptom:** A UDP flood got no vote if the router's source port changed 5 s before it, or every 30 s.
- **Cause:** A new port was a further exporter if an earlier one had been heard within 65 s, which is true of every running exporter.
- **Fix:** A port that continues an earlier port's sequence numbers takes its ID at once. Any other new port starts as a further exporter, and takes the earlier ID once that port has been silent for twice its longest pause and 2 s, or for 65 s.
- **Rejected:** Taking the ID until the earlier port is heard again. A real further router behind a relay would then have no warm-up for up to a minute, and its senders could be listed.
- **Cost:** An exporter that also restarts its sequence has a warm-up for those seconds. Results mark it.
- **Test:** Three tests in `crates/sodalis-flow/tests/decoding/identity.rs`.

## A restarted sequence still had a warm-up

- **Found by:** The generated test of the table of shapes, once it changed the source port.
- **Cause:** The earlier port's silence was checked only from the new port's second second on. A flood's senders got a usual rate from the records before that.
- **Fix:** It is checked at the first datagram.
- **Open:** Without a pause, the first seconds of a restarted exporter equal those of a further router. `exporter_that_restarts_without_a_pause_keeps_its_id` is an expected failure.
