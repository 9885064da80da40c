# A node that could only answer kept its shards

- **Found by** an independent model that tested the agreement.
- **Symptom:** with one group in maintenance, one node without outbound connections made every epoch withheld. Its `/healthz` failed, but its group counted it as live.
- **Cause:** only `/healthz` checked whether the node reaches a majority of its voters. The readiness in a probe's response did not. The node could not copy a shard to its standby, so its group accepted no upload.
- **Fix:** that check is a part of readiness, which decides shards, leadership and health alike.
- **Cost:** a follower probes every 2 s, so the fault is found within 2.6 s.
- **Test:** `node_without_outbound_connections_loses_its_shards`, which failed before the fix.
