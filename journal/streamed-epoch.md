# Streaming the epoch

**Problem.** Release 0.1.0 ran four stages in sequence: a fixed wait of 500 ms, an upload to one node
with a copy to each evaluator, the whole circuit, and the vote. Its roofline was 1.34 s, and it measured
1.9 s at the median. No local change could halve that.

This entry covers the aggregators' and the uploader's side. [The second copy](second-copy.md) has its
own. All runs had 40 members at 120M records/s, on 3 groups of 8 four-core machines 20 ms apart.

## Who decides that a submission is complete

A gateway sends each shard to its evaluator, so no node sees a whole submission.

| Option | After the last shard | Why not |
| --- | --- | --- |
| The gateway waits for every acknowledgement, then sends the header | 20 ms, and a check | The group cannot take the gateway's word |
| The header goes to every evaluator, and each tells the leader | One hop | Every shard of every member passes the leader, and a new leader must collect them again |
| **The header goes to any node, which asks the evaluators with long polls** | One hop | Chosen |

The header is small and overtakes the shards, so the polls are already waiting. From a header's arrival to
the last evaluator's confirmation took 15 ms at the median, and the `Accept` another 19.

The gateway's own long poll is the only recovery mechanism. Its response carries a newer roster or the
shards that an evaluator lacks, and nothing else makes the gateway send a shard twice. That replaced the
upload hedging, the probes, the resumption, the repair loop, three look-up procedures and the relay.

The header lists 32-byte shard ids, so the submission id is the root of a hash tree of depth one. A deeper
tree would save 500 bytes a call and need a path with each shard. Whole descriptors in the header were
simpler, but would be 180 MB a group at 1,000 members.

## A receipt after the vote was wrong

The first plan gave a receipt once the own group had voted, since the result is then durable on two nodes.
But another group may still lose its evaluator and need the shard redone. Two groups that had voted, sent
receipts and then lost a node each would have had no source for their common component. A receipt now waits
for the final entry, 30 ms later.

## Stages

Milliseconds after the close, for the last member or shard, as the median over ten epochs of the first run:

| Header | Accept | Manifest | Median shard | Last shard | Vote | Gateway |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 281 | 318 | 346 | 567 | 716 | 736 | 791 |

Against 0.1.0's stages, the schedule gained 250 ms, the direct upload 410, early root gates with shorter
levels 440, and the control path none that could be measured. These are differences between stages of two runs;
only the second copy was also switched on and off by itself.

The wrong guess was that the IPv6 shard, with the most rounds, would end last. It is uploaded first, and
the shards that end last are those uploaded last: their root gates start only with the manifest.

One gateway in 400 submissions missed its first slot at 100 ms, and that epoch took 2.3 s. The first slot
moved to 150 ms, and the late slot from 1.6 s to 1.1 s.

## The leader still merges

The design had holders store their shards' findings, and the vote cover the shard hashes. Shards interleave
at /24 granularity, so each gateway would then merge instead, and `sodalis verify` would need the layout to
split a saved result again. In typical traffic the merge takes 3 ms. In an outbreak it took 400 ms on one
thread, and takes 80 ms now that it sorts cache-sized ranges on all cores. The body's format is unchanged.
It was [traced and rewritten later](result-delivery.md).

## Early gates of a member that is always late

An early input that the manifest omits makes its shard redo the root. A gateway that always sends filler or
is always late would cost that in every epoch. So only contributors of the previous epoch get early gates.

Under a logical clock the seal is at the close, so sessions start with the manifest.

## A header must not stay with one node

The header first stayed with any node that answered its polls. In the simulation, a node with 8-second
fsyncs could not apply the log, so it kept answering under a roster that still gave it shards, and a healthy
member was left out. The header now moves on after five polls. That repeats one small call for each
evaluator, and no shard.

## Aggregator CPU rose

A group uses 3.5 CPU-seconds an epoch, against a target of 1.5. A profile of one follower:

| Threads | Product and libraries | Kernel |
| --- | ---: | ---: |
| Circuits | 25% | 11% |
| Bulk connections | 15% | 20% |
| Control | 14% | 13% |

A quarter of all samples are in wake-ups, about 2,000 for each node and epoch, which are expensive on these
virtual machines. Streaming halved the bytes that a group receives from uploads and removed its disk writes,
but it turned 40 uploads into 720 calls, and added some 20 steps of early gates to each shard.

| Tried | Result |
| --- | --- |
| The engine makes its own calls, so that one step's messages leave in one call without a thread hop | 3.45 CPU-seconds against 3.53, and p50 888 ms against 865, one run each. Not kept. |
