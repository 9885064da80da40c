# The uploads of a large consortium

**Problem.** With 1,000 members on [separate machines](cluster-runs.md#1000-members), most shards arrived within
1.25 s, and the rest trickled in until the seal deadline. The suspects were the checks and the polls.

## Method

`sodalis-testbed`'s example `upload_load` uploads for hundreds of members from one process. Four of them and the
nodes ran on 6 to 8 cores of a shared machine, in a network namespace with CUBIC, 64 kB packets and no delay. The
data directories were in memory. For the tables below, only group a got uploads, so no circuit ran.

## The cause was an overflowing link buffer

The IPv4 shards shrink as the members grow, and the one IPv6 shard does not. At 1,000 members its evaluator receives
323 MB, and every gateway sent that shard in its first slot. The simulation's links drop nothing, so it could not
show this.

With 2 Gbit/s and a buffer of 25 ms in front of each of three nodes, the old code had the real symptom. A transfer
that loses its packets again and again waits 0.2, 0.4, 0.8 and 1.6 s. These runs have 1,000 members, the default
IPv6 shard and a tiny IPv4 one. The bytes alone end at 1.44 s. Three alternating runs of two epochs:

| | Last `Accept`, s | Retransmission timeouts | The control threads' CPU-seconds |
| --- | --- | --- | --- |
| `2e8d665` | 2.75, 2.79; 2.78, 2.80; **3.01, 3.01** | 494, 337, 429 | 2.7, 3.0, 2.8 |
| `ce5382c` | 1.94, 1.92; 2.02, 1.89; 1.84, 1.86 | 1, 23, 1 | 1.2, 1.3, 1.2 |

Members now take turns, in the order of their names, for as long as the largest shard needs at 2 Gbit/s. The times
still depend only on the configuration. Nine tenths are accepted by 1.5 s. The last ones' 0.4 s were not traced; the
turns are 100 ms shorter than the bytes need, so the buffer still overflows a little.

## Each change

One run of two epochs each, in the same setting:

| Change | Last `Accept`, s | Timeouts | Control threads, CPU-s |
| --- | --- | ---: | ---: |
| A poll ends at the `Accept`, and later polls time out later | 2.74, 2.20 | 1,122 | 3.1 |
| And turns | 1.90, 1.90 | 1 | 3.0 |
| The same, on a link with 80% of the assumed rate | 1.68, 1.75 | 81 | 3.4 |
| Turns; checks start every 40 ms; a submission's tasks wake only at milestones | 1.63, 1.73 | 4 | 1.3 |

The last row's two changes were not timed apart. Before, every batch of `Accept`s woke every submission's task and poll.

## What the turns cost

With 400 members on 8 nodes and unlimited links, the load generator was the limit. CPU-seconds of the group in the
2.1 s after the close; the first two rows alternated.

| | Last `Accept`, s | Control threads | Bulk threads | Compute wake-ups |
| --- | --- | --- | --- | --- |
| `2e8d665` | 0.85 to 1.08 | 0.39, 0.38, 0.41 | 1.7, 2.4, 2.5 | 13,000 to 14,800 |
| `ce5382c` | 0.89 to 1.24 | **0.93, 1.11, 1.10** | 1.7, 2.3, 2.5 | 1,600 to 2,000 |
| The first three quarters' checks start five times less often | 0.86 to 0.94 | 0.80, 0.69 | 1.9, 1.7 | 1,600 to 1,700 |

So where no link overflows, the turns cost CPU time: headers that arrive together share their writes and Raft entries.
A member whose turn is late sends each node's shards together, and sessions take their arrivals in batches. The first
showed no gain in the bulk threads. The second removed nearly nine tenths of the compute threads' wake-ups. On links faster
than 2 Gbit/s the turns also cost time, unless gateways raise `submission.node_mbit_per_second`.

With 400 members on links of 0.5 and 1 Gbit/s, where the IPv4 shards fill the other links too, the last `Accept` came
after 2.8 to 3.0 s without turns and 2.2 to 3.0 s with them. The cores were overloaded in those runs, so the
generator sent in bursts. **They show no gain**, and none of this has run on separate machines.

## Set aside

| Option | Why |
| --- | --- |
| More IPv6 shards | A busy /24 would have fewer rows. |
| The evaluator grants each transfer | It needs no assumed rate, but a further call and round trip, and a timeout for a member that keeps its grant. |
| One call for many checks | A check waits for its shards, so one slow member would hold the others' responses. Calls that start together share a write anyway. |
| A longer timeout for every poll | A hung node could hold a header past the seal. After the `Accept` it cannot. |
