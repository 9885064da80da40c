# Where the time of an epoch goes

**This is not the full size.** It has all 40 members and four groups, but 20M records a second instead of 120M, and all 52 processes share one virtual machine with 32 cores and no link delay.
No separate machines were available. It is one run of 8 epochs, of a release build of `2103c4c7`. Every result was exact, and had all members.

    RUST_LOG=info,sodalis_aggregator::stages=debug sodalis benchmark --groups 4 --members 40 --records-per-second 500000 --epochs 8 --seed 5101 --dir DIR

From the close to a verified result at a gateway, the median was **601 ms** and the p99 **626 ms**. The limit is about **320 ms**: the upload's last slot is fixed at 250 ms, so that its
time shows no traffic, and the three primary groups' computed minimum of 0.7 CPU-seconds each takes at most 66 ms more on 32 cores. That minimum is an estimate, not a measurement.

The times are milliseconds after the close, from the nodes' stage logs, as medians over the epochs. The uploads are counted by member, and the later phases by node of the three primaries. With 9 nodes, 90% is the last one.

| Phase | Half | 90% | Last | Who was last, and why |
| --- | ---: | ---: | ---: | --- |
| Header received | 256 | 259 | 261 | Different members; all wait for their slot |
| Submission accepted | 355 | 365 | 365 | Different members. A check typically takes 55 ms, and the slowest 1% take 124 ms. |
| Manifest decided | 418 | 432 | 432 | Different nodes, which wait for their group's leader and the other groups |
| Shards evaluated | 548 | 580 | 580 | The IPv6 shard in all 8 epochs, which has the most rounds. A shard typically takes 99 ms, and the slowest 1% take 164 ms. |
| Result endorsed | 587 | 588 | 588 | All wait for that shard |

The next table has CPU-seconds in an epoch, from `/proc` at intervals of about 30 ms, up to the time at which 90% of each phase's events had happened. On loopback, sending is kernel time.

| Interval | Length, s | Nodes: computing, kernel | Nodes' threads waiting for a core | Gateways: computing, kernel | Cores busy | Samples with a node's thread on disk |
| --- | ---: | --- | ---: | --- | ---: | ---: |
| Close to headers | 0.258 | 1.49, 0.30 | 1.54 | 1.82, 0.31 | 47% | 0% |
| To the manifest | 0.169 | 1.98, 0.24 | 5.02 | 2.58, 0.12 | 91% | 2% |
| To the evaluation's end | 0.118 | 2.06, 0.17 | 1.70 | 0.61, 0.04 | 76% | 0% |
| To the endorsement | 0.035 | 0.20, 0.03 | 0.04 | 0.13, 0.02 | 34% | 4% |

The first 250 ms are mostly a wait for the slots. After that the cores are the limit, and the gateways take over half of them until the manifest, which they would not on their own machines.
The only tail is the IPv6 shard's 32 ms. [Runs on separate machines](four-groups-on-machines.md) take twice as long, because of their links.
