# A leader without shards sealed an overloaded epoch without its members

- **Found by** an independent model that checked its record of a real cluster.
- **Symptom:** with six nodes and three shards in a group, uploads that needed over 10 s were withheld with 0 or 2 of 8 healthy members.
- **Cause:** a node learns that an upload has started from the check of its own shards. The voters are the first nodes to get no shard, so the leader saw no upload.
- **Fix:** the usable voters without shards get a check with an empty list. No acceptance waits for their answers, and release 0.4.0 answers it like any other.
- **Rejected:** the names in the responses to probes, which would repeat them ten times a second. Counting every awaited member as uploading, which would fail epochs whose gateways are down.
- **Cost:** one batched check for each member and such a voter. A group whose voters all have shards sends nothing more.
- **Test:** `leader_without_shards_awaits_uploads_that_outlast_the_maximum_seal_deadline` in `sodalis-simulation/tests/slow_uploads.rs`. Without the fix, it gets none of 8 members.
