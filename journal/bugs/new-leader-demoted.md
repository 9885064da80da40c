# A healthy leader was demoted after its predecessor's link became slow

- **Found by** the simulation's latency test, after an unrelated change had moved its random draws.
- **Symptom:** with 2 Mbit/s on a leader, the first result took 3.07 s, over the limit of 3 s.
- **Cause:** the new leader's measurement overlapped the shards that its roster had sent again, and was 1 ms over the limit. Only a repeated measurement was discarded for that.
- **Fix:** a first one that is just over a limit is discarded too.
- **Cost:** a node that is just over a limit at such a time is demoted a round later.
- **Test:** `slow_node_delays_only_the_first_epoch_and_recovers`, unchanged. It remains sensitive to the draws: on the way, one seed with 20% loss took 3.25 s, which was not traced.
