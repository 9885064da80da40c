# A leader without its group's rotated key

- **Found by** an independent model that checked the operators' tools.
- **Symptom:** the node was healthy, and 10 of 10 epochs failed while it led.
- **Cause:** a signing error was only logged. Live meant that a node answers probes.
- **Fix:** `check_readiness` decides health, shards and leadership. It needs the keys of the oldest open epoch and of the current one. If no node is ready, all stay live.
- **Cost:** such a node evaluates nothing, although it could.
- **Test:** `node_without_the_rotated_key_is_unhealthy_and_fails_no_epoch` in `sodalis-simulation/tests/readiness.rs`.
