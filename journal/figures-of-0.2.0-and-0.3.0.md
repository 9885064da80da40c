# The figures of 0.2.0 and 0.3.0

This was the performance page of 0.3.0. Both releases had three groups.

Close to result is the time from an epoch's close to a verified result at a member's gateway. Every
run has default settings, with verification, TLS and fsync, and compares each result with the
[ground truth](../docs/reference/benchmark.md#what-is-checked).

## Cost of 0.3.0

0.3.0 was measured on one 32-core virtual machine, over loopback, in three runs that alternated with 0.2.0's. Every result was right and had every member.

```sh
sodalis benchmark --members 40 --epochs 3 --seed 27001
cargo run --release -p sodalis-collector --example collector_benchmark -- \
    --seed 27001 --receivers sodalis --formats ipfix --repeats 1 --epochs 1
```

| Each run | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Close to result, p50, ms | 556, 543, 563 | 575, 606, 581 |
| Aggregator CPU-seconds a group and epoch | 3.16, 3.16, 3.08 | 3.43, 3.49, 3.34 |
| Gateway CPU-seconds an epoch | 0.41, 0.32, 0.32 | 0.43, 0.43, 0.41 |
| Collector and detection, M records per CPU-second | 13.1, 14.2, 14.0 | 12.4, 11.0, 12.3 |
| The same in a spoofed flood | 6.3, 6.5, 6.4 | 4.4, 4.7, 5.1 |
| Their peak memory with typical traffic, MiB | 105, 97, 93 | 130, 128, 138 |
| Longest close of typical traffic, ms | 3, 3, 3 | 13, 16, 13 |
| The same in a spoofed flood | 39, 23, 34 | 51, 48, 33 |

Real links add more, because the seal waits for a [second copy](second-copy.md) of each shard: 0.1 to 0.4 s in the
simulation, and about 40% more bytes at a node.

## Targets

This section and the following ones are of 0.2.0. Unless a row says otherwise, 40 members send 120M records/s to 3 groups of 8 four-core machines.
Times are seconds, as p50 / p99. In this table no epoch failed or was wrong, and **every healthy member was included**.

| Case | Target, p99 | Verdict | 0.2.0 | Epochs | Roofline | 0.1.0 | Baseline |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| Typical traffic | 1 | **Missed** | 0.87 / 1.21 | 100 | 0.8 to 1.4 | | |
| The same, alternating run 1 | 1 | Met | 0.85 / 0.92 | 6 | 1.10 to 1.40 | 1.79 / 2.46 | 2.25 / 2.40 |
| The same, alternating run 2 | 1 | **Missed** | 0.82 / 1.24 | 6 | 0.91 to 0.96 | 1.93 / 2.15 | 2.07 / 2.52 |
| The same, alternating run 3 | 1 | Met | 0.85 / 0.87 | 6 | 0.80 to 1.07 | 1.88 / 2.27 | 2.09 / 2.26 |
| One member unreachable, from its third epoch | 1.2 | Met | 0.93 / 1.14 | 15 | 0.8 | | |
| One member at 15 Mbit/s, from its third epoch | 1.2 | **Missed** | 3.19 / 3.52 | 15 | 0.8 | | |
| One slow node, first two epochs | 3 | Met | 1.10 / 2.51 | 8 | 0.8 | | |
| One slow node, later epochs | 1.3 | Met | 0.88 / 1.23 | 25 | 0.8 | | |
| A leader killed, paused or cut off | 2 | **Missed** | 1.23 / 2.08 | 30 | 1.2 | | |
| A member silent and a leader killed | 4.5 | Met | 3.52 / 4.19 | 30 | 3.7 | | |
| Five members cut off from one group | 4.5 | Met | 0.89 / 1.84 | 30 | 1.4 | | |
| Two groups cut off from each other | 4 | Met | 1.12 / 2.17 | 30 | 1.0 | | |
| Outbreak of 1M /24s a member, run 1 | 2.5 | **Missed** | 2.69 / 3.99 | 12 | 1.1 | | |
| The same, run 2 | 2.5 | Met | 2.04 / 2.32 | 10 | 1.1 | | |
| 400 members, 1.2B records/s | 3 | Met | 2.43 / 2.92 | 30 | 1.2 | | |
| The same, a leader killed in each epoch | No failure | Met | 2.45 / 2.80 | 5 | 1.6 | | |
| 1,000 members on 3 groups of 16 | 5 | **Missed** | 4.30 / 5.11 | 8 | 1.3 | | |

| Cost | Target | Verdict | 0.2.0 | Roofline | 0.1.0 | Baseline |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| Aggregator CPU-seconds a group and epoch | 1.5 | **Missed** | 2.9 to 3.3 | 0.8 | 2.9 | 6.6 to 7.0 |
| The same with 400 members | 8 | **Missed** | 11.4 | 2.4 | | |
| [Collector](../docs/reference/collector.md#speed), M records per CPU-second | 12 | Met in 5 of 6 runs | 11.8 to 16.1 | 21 | 10.5 to 11.6 | |
| Collector, flood of 5M records/s on 2 cores and 2 GiB | No loss | Met | No loss | | No loss | |
| Upload, MB a member and epoch | 7.5 | Met | 7.41 | | 6.98 | 6.98 |
| Gateway CPU-seconds an epoch, with its collector | | | 1.1 to 1.2 | | 1.6 | 2.4 |

0.1.0 is commit `420df64`, and the baseline is `0a755c1`, the first complete version. Their figures come from
runs that alternated with 0.2.0's; an empty cell was not run that way. The
[commands and HTTP API](../docs/reference/interface-speed.md) have figures of their own.

## Bottlenecks

- **Typical traffic** waits for the last shard. The manifest comes at 0.33 s, and the median shard ends at 0.6 s. In most
  epochs, [one link stalls](counterparts.md) for 0.2 s, or a hypervisor takes a node's cores away.
- **A member at 15 Mbit/s** is never counted, but 0.2.0 [awaits it](stragglers.md#a-member-at-15-mbits) in most epochs.
- **A slow node** costs the first epoch the time to demote it.
- **A leader** that is cut off late in an evaluation costs an election, and its shards are redone. One epoch of 30 took over 2 s.
- **In an outbreak**, no gateway was late. The circuits take 1.1 s for the median shard and send 260 MB a group after the manifest.
  A gateway's memory peaks at 1.4 GB.
- **With 400 members**, uploads take until 0.9 s, and the [circuits](../docs/internals/sketch.md#cost) follow them.
- **With 1,000 members**, uploads take until 1.6 s, and the one IPv6 evaluator receives 323 MB. One epoch of 8 took over 5 s.
- **CPU time** is about half circuits. The rest is TLS, the kernel and [thread wake-ups](wake-ups.md), in a flat profile.

## Sizing

| Members | Four-core nodes a group | p50, s | Received by a node, MB an epoch | Peak memory of a node, GB |
| ---: | ---: | ---: | ---: | ---: |
| 40 | 8 | 0.9 | 30 | 0.3 |
| 100 | 8 | 1.6 | 60 | 0.4 |
| 200 | 8 | 2.0 | 102 | 0.6 |
| 400 | 8 | 2.4 | 172 | 1.0 |
| 400 | 32 | 2.2 | 45 | 1.2 |
| 1,000 | 16 | 4.3 | 195 | 2.4 |

A node receives most of those bytes in one burst, so give it at least 1 Gbit/s, and 2 Gbit/s from 400 members on.
A member's upload takes 60 ms at 1 Gbit/s. Its gateway needs 0.5 to 0.8 GB once its scan window is full. A configuration with over 1,000 members is refused, and so is a
group's 257th node.

## Soak test

16 members ran for [305 epochs under 2,279 faults](fault-check.md#seed-331-the-soak), and every result was exact. File descriptors
were flat, and disks grew only with the retained results and receipts. Resident memory [rises in steps of 32 MiB](bugs/memory-growth.md),
which the allocator keeps: from minute 20 to 45, four nodes grew by 0 to 65 MiB.

## Method

[Several machines](../docs/reference/benchmark.md#several-machines) has the procedure, and the
[journal](final-runs.md) each run's commit and seed. Each run starts new processes, and is
timed from their first epoch after the warm-up. There is one sample for each gateway and epoch, so below 100 epochs p99 is in
effect the worst epoch. A faulty member's own samples are left out.

- **Machines** were virtual and unselected, on shared AMD EPYC hosts with AVX-512 and the
  [kernel settings](../deploy/60-sodalis.conf). Links carried bursts of about 2 Gbit/s. The round trip between
  groups, and from members to groups, was 20 ms. Clocks agreed within about 1 ms.
- **Members** had a two-core machine each, with the generator beside the collector. From 100 members on, 4 to 10
  shared a five-core machine. Each sent 3M records/s, or 300,000 with 1,000 members.
- **Faults** of a leader came in every epoch, at instants spread over its duration. The slow node had
  100 Mbit/s, 100 ms of delay or 20% loss from 3 s before a close, or a tenth of its CPU from 0.1 s before.
- **The roofline** for 40 members is a prototype that sends the protocol's bytes and rounds over plain TCP, without
  computing; the table gives its range after its first epoch. The other rooflines are computed: bytes at 230 MB/s, 10 ms
  a message, and the timeout that detects the fault. For CPU time, it is the circuits, and with 40 members also the calls.
