# A pause of one node in each group moved healthy members' votes

- **Found by** an independent model that checked a history of requests.
- **Symptom:** after a pause of 0.4 s, a result lacked up to 36 of 56 scanners, with every member in full.
- **Cause:** a node dated a voter's clock reading from when it processed the response, which had waited in its socket.
- **Fix:** a response states how long the probe was held, so the round trip bounds the reading. `ClockBounds` intersects it with the earlier ones, and the group's status carries the bounds.
- **Cost:** two more fields on the wire.
- **Test:** `response_that_waited_during_a_pause_does_not_delay_the_voters_clock` in the aggregator's `probes.rs`.
