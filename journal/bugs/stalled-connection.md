# A stalled connection to each of two groups left out a member

- **Found by** [two simulation seeds](../seed-failures.md#the-loss-model), which were first answered with a milder loss model.
- **Symptom:** a healthy member missed the seal when one bulk connection to each of two groups stalled for 3 s.
- **Cause:** probes use the control lane, so no tunnel was sought, and a shard in flight was never sent again.
- **Fix:** if the shards of just one evaluator are outstanding, and the group has acknowledged none for 1 s, the gateway sends them to another evaluator, which forwards them.
- **Cost:** a group can draw one node's shards once more, within the existing limit on transmissions. Two stalled connections to the same group are not relayed.
- **Test:** `stall_of_one_connection_to_each_of_two_groups_leaves_out_no_member` in `sodalis-simulation/tests/slow_uploads.rs`.
