# A node with an empty disk adopted a refused version

- **Found by** an independent model that checked the operators' tools.
- **Symptom:** every epoch failed while the node was healthy. Once it had led, only a new version ended that.
- **Cause:** without a stored history, the installed file is taken unchecked. The leader then committed its version in the roster's generation, which never decreases.
- **Fix:** a node whose ledger stops fetches the next entries. If one has three signatures under an earlier state of its history, it returns to that state. Until then it is not ready, and plans nothing as a leader.
- **Rejected:** starting from version 1, whose authorities and endpoints may be gone; and believing the peers' version numbers, which lag.
- **Cost:** one call a second from a node whose ledger has stopped.
- **Test:** `node_with_an_empty_disk_withdraws_a_version_that_was_refused` in `sodalis-simulation/tests/readiness.rs`.
