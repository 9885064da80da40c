# The streamed design on separate machines

[Performance](../docs/performance.md) has the machines, the method and the figures. This entry lists the runs,
and what went wrong in them. [Earlier runs](latency.md) were of 0.1.0.

| Run | Code | Seed | Epochs |
| --- | --- | ---: | ---: |
| Two groups cut off; five members cut off; an unreachable member | `8001eca` | 511 to 513 | 30 each |
| Leader faults; a silent member and a leader kill | `8001eca` | 514, 515 | 30 each |
| Outbreak | `8001eca` | 516 | 10 |
| 100 and 200 members; 400 on 4 and 16 nodes; 400 with leader kills | `8001eca` | 523 to 527 | 5 each |
| Slow node: rate, delay and CPU; loss | `ad06619` with `7802fdb` | 531, 534 | 32, 8 |
| 400 members | `ad06619` with `7802fdb` | 533 | 30 |
| Typical traffic | `ad06619` with `7802fdb` | 535 | 100 |
| Alternating with 0.1.0, the baseline and the prototype | `ad06619` with `7802fdb` | 541 to 543 | 6 each |
| 400 members on 32 nodes; 1,000 members | `02a3c5f` with `7fc6d89` | 536, 537 | 4, 5 |
| Soak test, 58 leader faults | `7f0e919` | 551 | 297 |

The unreachable member, the partitions and the cut-off leaders had their TCP packets dropped by nftables. A
member that is always late was not run, apart from the simulation. Files were being copied to the machines during
parts of runs 531, 532 and 533, which may have lengthened their tails. The first attempts at seed 541 for 0.2.0 and
0.1.0 started too late on some machines and measured nothing, so those two ran last.

The soak test was to have 300 epochs. The fault script's cleanup killed the voters that it had restarted 4 s too
early, so the last three had no result.

## Simulated seeds

Of 9,996 new `mixed` seeds, 16 failed. After those fixes, 3 of 10,032 further ones exceeded the call bound in
tunnel searches. In the one that was traced, a gateway with 644 ms of delay kept asking forwarders that answered too slowly to
carry a tunnel. Such forwarders are now skipped, and the three seeds pass.

On `a47e18a`, **2 of 10,000 new seeds failed** (`mixed --seed 4000000 --count 10000`): 4006941 and 4009445. In both, a
gateway with about 50% loss on its own link made some 235 forwarder probes in 10 s, of 33 KB in all. That took its calls
to 411% and 419% of a healthy epoch's bound. No seed broke a promise.

One lucky fast probe reset the path's search backoff. It now takes eight in a row, or 4 s without a search. A budget for
the whole process was set aside, because a faulty group could spend it and so deny a needed tunnel. Both seeds pass, and
1,000 `bad-links` seeds pass with and without the change: p99 7.15 and 7.08 s, and at worst 15.1 and 9.8 s.

With that change, the 10,000 seeds from 5000000 on kept the traffic bounds, but **2 failed otherwise**: 5003055 and 5008158.
[seed-failures.md](seed-failures.md) has their causes, and the later sweeps.

## A wrong result that only the long run showed

Four of 30 epochs lacked a SYN flooder whose /24 also held a busy client. The rule that spares a flooded host's
usual peers had excused it. No shorter test had such a pair. A peer's rate now excuses only the /16s that it
usually sends to (`552bd8d`), and no later epoch differed from the ground truth.

## 1,000 members

Each row is one run, on the same machines, so only the first step is beyond doubt.

| Code | Published | p50, ms | p99, ms | Members included | CPU-seconds |
| --- | ---: | ---: | ---: | ---: | ---: |
| `8001eca` | 0 of 4 | | | | 160 |
| Longer probe and copy timeouts, a prefaulted heap, no tunnel to a busy peer | 5 of 5 | 6,008 | 7,194 | 99.92% | 81 |
| Gateways also probe later | 5 of 5 | 5,720 | 6,016 | 100% | 70 |

The first run collapsed. Nodes stalled for over 600 ms when the manifest arrived, so the leader declared up to 15
of 16 dead. Each new roster made the gateways resend and the nodes repeat 16,000 checks, which stalled the next
nodes. Copies and tunnels followed, and the nodes ran out of their 20,000 file descriptors; which of them held the
descriptors was not traced. Every reaction to a silent node now waits 2 ms longer for each member beyond 100.

The guess before the run was that the bytes would be the limit. Most members' shards arrive within 1.25 s. The
rest trickle in until the seal deadline, probably at one slow evaluator of each group. Left as it is:

- A gateway's poll times out 200 ms after its wait. A header that took longer to arrive is therefore sent to a second
  node, which doubles the checks. A longer timeout would let a hung node hold headers past the seal.
- Each header costs one check call for each evaluator. Batching them was not tried.

The cause was [reproduced later](large-uploads.md), on one machine: an overflowing link buffer.

## More nodes

With 400 members, 32 nodes end the median shard at 1.3 s, and the one IPv6 shard at 2.0 s. Four nodes reach the seal
deadline in every epoch.

## Steal time

In runs before the last, the shards of one or two nodes ended 300 ms after the rest. Those machines had steal times of
0.5 to 1.0 of their busy time, and the others mostly under 0.2. Their CPU probes differed by a sixth, so they kept
their weight. Weights now include steal time. The p99 did not improve measurably.

## The outbreak

| Code | Epochs | p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| With the parallel merge, on the first set of machines | 3 | 3,107 | 3,357 |
| `8001eca`, on the second set | 10 | 3,684 | 4,794 |

The later run had the new detection rules and decoy rows, and other machines. Which of them cost the time was not
separated. A two-core gateway needs 350 to 600 ms for this sketch, so it misses the slots from 150 to 250 ms.
