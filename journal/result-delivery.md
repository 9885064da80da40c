# From the last shard to a gateway

**Problem.** On separate machines, a result followed its last shard by 83 ms with typical traffic, 130 ms with
400 members, 170 ms with 1,000, and 514 ms in an outbreak. The budget is 50 ms.

## Trace and roofline

Milliseconds at `3adfed6` on the reference cluster, over 12 typical and 7 outbreak epochs of 40 members. The
roofline has 230 MB/s, 10 ms between sites, and 5 ms for a commit or an fsync.

| Step | Typical, 0.12 MB | Outbreak, 6.2 MB | Roofline: typical, outbreak |
| --- | ---: | ---: | ---: |
| Findings to the leader | Hidden by clock skew | 0 to 46 | 1, 3 |
| Merge and hash | 1 to 2 | 32 to 183 | 1, 8 |
| Two durable copies | 6 to 23 | 52 to 415 | 7, 35 |
| `Vote` | 3 to 8 | 3 to 9 | 5 |
| The last group's vote to its `Adopt` | About 33 | 35 to 42 | 30 |
| To the median gateway | About 23, with skew | 153 to 241 | 10, 64 |
| To the slowest gateway | About 46, with skew | 246 to 821 | 10, 64 |

Typical traffic is near its roofline of 54 ms, most of which is three trips and three commits that the
[rules](control-traffic.md#the-control-path-of-a-streamed-epoch) need. So the budget is out of reach.

The guess was that the merge dominates an outbreak. It is the smallest of three gaps. The other two are the
body's bytes, which pass a disk and up to five links in sequence.

## Each change

**The merge reads the shards in place.** It had decoded them into columns, which is slow wherever new memory
costs 6 ms a MiB. For 1.1M sources in 16 shards, three alternating runs of three merges:

| Merge | Threads | First merge, ms | Later ones, ms | New memory, MB |
| --- | ---: | --- | --- | ---: |
| Columns, sorted in ranges | 4 | 222, 41, 31 | 23 to 66 | 138 to 164 |
| In place, with a bitmap of 4,096 indices | 1 | 27, 28, 29 | 27 to 28 | 6 |
| The same, without a branch on a delta's length | 1 | 17, 13, 12 | 11 to 19 | 6 |

The second row is from an earlier series.

**Bodies and findings are compressed**, with Zstandard at level 1. The hash still covers the content, so no hash
format changes, and 0.1.0's files stay valid. The outbreak's body fell from 6.2 to 2.3 MB on the reference cluster.
A body of 4.2 MB took 10 ms to compress and 5 ms to decompress. Level 3 was no smaller, and level -1 was a
third larger. A peer now chooses the representation, so a frame must be shorter than its content, and the
limit on attached bodies counts their content.

**A gateway asks for the body before the close**, at one node, which answers once it has the valid entry. That
saves a round trip, and the handshake of a first download. From the entry at all nodes to the body at the median
and the last gateway, in the simulation with 2 Gbit/s and no TCP windows:

| Members, nodes a group | Body, MB | Asked after the entry, first epoch | The same, later | Asked before the close |
| --- | ---: | ---: | ---: | ---: |
| 40, 8 | 6.2 | 173, 177 | 127, 133 | 105, 111 |
| 40, 8 | 2.0 | 107, 112 | 62, 68 | 40, 44 |
| 400, 8 | 0.12 | 81, 88 | 35, 43 | 16, 24 |
| 1,000, 16 | 0.12 | 83, 92 | 37, 90 | 20, 35 |

The first two rows also give the compression's gain in delivery, without its CPU time.

**Nodes serve an entry before `Adopt` commits.** Its signatures show that each signer has committed it, so no rule
changes. In a healthy simulated epoch, p50 fell from 913 to 910 ms and p99 from 923 to 917. The gain on
real disks was not measured. A node also publishes before it starts any disk job. With a node in each group of
three whose disk takes 8 s, the worst of the first epochs fell from 8.1 to 2.5 s.

## Together

`sodalis benchmark --members 5 --epochs 2 --scenario outbreak`, on four overloaded cores, with a body of 3.3 MB.
Three alternating runs, in milliseconds. The newer build also has unrelated changes, and lacks the last one above.

| | `3adfed6` | `cfba812` |
| --- | --- | --- |
| Merge, hash and compression, median | 396, 190, 388 | 34, 171, 49 |
| Two durable copies, median | 40, 36, 34 | 12, 15, 14 |
| Last shard to the median gateway, first epoch | 740, 683, 952 | 148, 418, 189 |
| The same, second epoch | 396, 232, 347 | 80, 76, 73 |

## Not built

| Option | Why |
| --- | --- |
| Holders store their shards' findings, and the vote covers the shard hashes | The last shard still needs its fsync, so typical traffic gains only the merge's 2 ms. An outbreak gains an estimated 60 to 130 ms, of which each gateway spends 20 on the merge. It needs a new hash format, the layout in `sodalis verify`, and a recovery from shard files. |
| Vote while the body is being stored | A group cannot abort after its vote, so a body that all three lose would stop the ledger. |
| The body in the `Vote` record | Saves one fsync, but puts bodies into the log and the snapshots. |
| One journal commit for a body, without the rename | The directory's fsync took 0.29 ms against 0.09, of 1.6 ms. |
| Gateways assemble the entry from three approvals | One approval does not show that the epoch is published, so the body would follow a round trip later. |
| Send the body encrypted during the vote | Hides about 30 ms of an outbreak, but shows the size of a result that may fail. |

## Left

In one outbreak run on the reference cluster with the compression and the early request, the median gateway was 50 to 80 ms
behind the fastest, and the slowest 120 to 450 ms. More than half of the gateways often downloaded the body twice,
which they do if their first group has not offered it 30 ms after the entry. The suspected cause is the
broadcast within a group, which starts only once both copies are durable. The second holder could start it
on receipt.
