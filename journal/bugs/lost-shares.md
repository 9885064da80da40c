# An epoch failed as `lost_shares` without an outage

- **Found by** the [fault check](../second-copy.md#failed-epochs), and reproduced by an independent model that checked clients' histories.
- **Symptom:** one gateway and one node in each of two groups were killed 0.33 s after a close, and the epoch failed.
- **Cause:** a group accepted a submission with one copy of each shard, in memory. The checker and the simulation excused the failure.
- **Fix:** the evaluator sends each shard to its standby on arrival, and the `Accept` waits for that. Unlike the earlier experiment, it copies again if the holder has
  left the roster, and gives the header to a standby that evaluates nothing. Both excuses now apply only where an outage may fail the epoch anyway.
- **Cost:** 0.1 to 0.4 s an epoch and 40% more received bytes, as [measured for the experiment](../second-copy.md#latency-and-cost); this code was not measured on separate machines.
  In the simulation, an epoch on two of a group's three nodes takes 1.2 s instead of 0.9 s, and the first epoch with a node at 10 Mbit/s 2.8 s instead of 2.3 s.
- **Test:** `accepted_shard_survives_its_gateways_and_its_three_evaluators` in `sodalis-simulation/tests/data_plane/storage.rs`.
