# One node's clock outside the certificates' validity

- **Found by** an independent model that checked the core.
- **Symptom:** after a restart in another group, most epochs failed, while all nodes were healthy.
- **Cause:** the node answered its leader on old connections, and refused every new one.
- **Fix:** a node whose clock is over a day from its group's is not ready. A smaller error near a certificate's expiry is left to the [replacement of stalled evaluators](slow-listening-port.md).
- **Cost:** such a node gets no shards even if its handshakes work.
- **Test:** `node_whose_clock_may_be_outside_the_certificates_is_out_until_it_is_corrected` in `sodalis-simulation/tests/readiness.rs`. The simulation has no TLS.
