# 0.2.0 against earlier versions on one machine

**Problem.** Most changes of 0.2.0 were timed one at a time on a shared machine. These runs measure their
sum on virtual machines that ran nothing else: 32 vCPUs without AVX-512, and 125 GiB. Each comparison had
its own machine, whose host had other tenants.

The versions alternated, the older first, with default settings and seeds that no change was tuned to. There
was no warm-up, no run was discarded, and values are in the order of the runs. Each version ran its own
benchmark. The generator and the detection rules changed too, so a seed gives both versions the same number
of records but not the same result.

## The cluster

```sh
sodalis benchmark --members 40 --epochs 4 --seed SEED --records-per-second 500000
```

Nine aggregators, 40 gateways and their generators shared the machine, at 20M records a second over
loopback. In all twelve runs, every epoch was published with all members and equal to the ground truth, with
6,986 to 8,127 sources, and no record was dropped. With 160 samples a run, p99 is in effect the worst
epoch. The vCPUs waited for the host for 1.3 to 5.2 s a run.

| Seeds 601 to 603 | 0.1.0 (`420df64`) | `27671a9` | Medians |
| --- | --- | --- | --- |
| Close to result, p50, ms | 1267, 1379, 1319 | 617, 601, 588 | -54% |
| Close to result, p99, ms | 1333, 1431, 1444 | 675, 642, 646 | -55% |
| Aggregator CPU-seconds per group and epoch | 3.20, 3.09, 2.98 | 3.77, 3.66, 3.47 | **+18%** |
| Gateway CPU-seconds per epoch, with its collector | 0.71, 0.66, 0.63 | 0.76, 0.71, 0.70 | **+8%** |
| Largest aggregator's peak, MB | 382, 364, 362 | 357, 336, 328 | -8% |
| Largest gateway's peak, MB | 184, 181, 196 | 232, 249, 226 | **+26%** |
| Sent by a group per epoch, MB | 204 in each | 137 in each | -33% |
| Written by a group per epoch, MB | 188 in each | 1.1 in each | -99% |
| Written by a gateway per epoch, MB | 3.7 in each | 7.4 in each | **2.0 times** |
| Upload per member and epoch, MB | 6.98 in each | 7.05 in each | +1% |

| Seeds 607 to 609 | The baseline (`0a755c1`) | `02a3c5f` | Medians |
| --- | --- | --- | --- |
| Close to result, p50, ms | 1460, 1394, 1407 | 622, 566, 596 | -58% |
| Close to result, p99, ms | 1533, 1491, 1486 | 636, 642, 691 | -57% |
| Aggregator CPU-seconds per group and epoch | 4.77, 4.16, 4.24 | 3.71, 3.41, 3.58 | -15% |
| Gateway CPU-seconds per epoch, with its collector | 0.85, 0.84, 0.86 | 0.69, 0.64, 0.69 | -20% |
| Largest aggregator's peak, MB | 427, 450, 452 | 329, 335, 328 | -27% |
| Largest gateway's peak, MB | 71, 87, 72 | 241, 270, 260 | **3.6 times** |
| Sent by a group per epoch, MB | 198 in each | 137 in each | -31% |

The median latency is less than half of 0.1.0's; in one pair, p99 fell by only 49%. **Aggregators use more
CPU time than in 0.1.0**, and the ranges do not overlap. These runs were not profiled, so they do not show
the cause. The gateway's CPU time was higher with every seed, though its ranges overlap. Loopback has no
round-trip time or bandwidth limit, so the latencies say nothing about a wide-area network.

## The collector

```sh
cargo run --release -p sodalis-collector --example collector_benchmark -- \
    --seed SEED --receivers sodalis --formats ipfix --repeats 1
```

In 0.1.0 the package is `sodalis-member`. Single IPFIX datagrams arrive over loopback UDP at 5M records a
second for two epochs. No record was lost.

| Seeds 604 to 606 | 0.1.0 (`420df64`) | `78acd2c` |
| --- | --- | --- |
| Typical, with detection, M records per CPU-second | 10.9, 9.9, 9.9 | 10.9, 10.6, 10.3 |
| Typical, the listener alone | 11.6, 10.4, 10.3 | 11.7, 11.3, 11.0 |
| Typical, longest close, ms | 59, 20, 50 | 6, 7, 7 |
| Typical, peak MiB | 88, 92, 92 | 157, 169, 173 |
| Spoofed flood, with detection, M records per CPU-second | 6.3, 6.0, 5.7 | 6.0, 6.7, 6.8 |
| Spoofed flood, the listener alone | 10.9, 9.9, 9.5 | 9.9, 10.8, 11.3 |
| Spoofed flood, longest close, ms | 151, 134, 199 | 41, 37, 30 |
| Spoofed flood, peak MiB | 424, 424, 424 | 423, 455, 455 |

The ranges of the rates overlap, so no gain is established, and **every run misses the target of 12M**.
The loss in a flood that a [shared machine](collector-speed.md) had shown did not appear. The close is four
to seven times shorter, and typical traffic takes 1.8 times the memory.

## An outbreak, overloaded

```sh
sodalis benchmark --members 40 --epochs 3 --seed SEED --scenario outbreak
```

The guess that one machine could sustain this was wrong. Nearly every sketch was late in both versions, and
the host was contended. The runs therefore show behavior under overload, not an outbreak's latency.

| Seeds 610 to 612 | 0.1.0 (`420df64`) | `b22812c` |
| --- | --- | --- |
| Wrong epochs, of 3 | **3, 3, 3** | 0, 0, 0 |
| Late sketches | 160, 158, 157 | 152, 159, 158 |
| Close to result, p50, ms | 3726, 3700, 3858 | 5443, 6199, 4741 |
| Close to result, p99, ms | 4890, 5210, 4364 | 5987, 6859, 5532 |
| Aggregator CPU-seconds per group and epoch | 6.98, 6.31, 6.56 | 14.95, 15.84, 14.66 |
| Gateway CPU-seconds per epoch | 3.61, 3.20, 3.26 | 4.72, 4.27, 4.20 |
| Largest gateway's peak, MB | 788, 803, 863 | 1271, 1277, 1315 |
| Upload per member and epoch, MB | 6.98 in each | 13.96, 14.08, 14.14 |
| vCPU wait for the host, s | 51, 84, 47 | 67, 232, 66 |

Both versions included all members and dropped no record. 0.2.0 published all 1.1M sources correctly in
every epoch, but **later, with p99 above 5 s, and at 2.3 times the aggregators' CPU time**. The work is not
equal: 0.1.0's first result was empty in two runs and had 0.8M sources in the third, and each of its other
results had 7,012 to 8,236 differences from the ground truth.

## The circuits, wake-ups and heap reserve together

These runs time everything from `2e8d665` to `a47e18a`, on one machine with the commands above. The outbreak had
8 members and 2 epochs, which the machine sustains. Every epoch was right and had all members, and no sketch was late.

| Seeds 701 to 703 | `2e8d665` | `a47e18a` | Medians |
| --- | --- | --- | --- |
| Typical, p50, ms | 567, 571, 561 | 570, 552, 538 | Ranges overlap |
| Typical, p99, ms | 676, 646, 577 | 616, 591, 562 | Ranges overlap |
| Typical, aggregator CPU-seconds | 3.73, 3.45, 3.33 | 3.19, 3.08, 3.01 | -11% |
| Typical, gateway CPU-seconds | 0.66, 0.65, 0.61 | 0.61, 0.57, 0.55 | Ranges touch |
| Typical, largest gateway's peak, MB | 256, 262, 257 | 363, 363, 363 | **+41%** |
| Outbreak, p99, ms | 623, 585, 587 | 481, 493, 467 | -18% |
| Outbreak, aggregator CPU-seconds | 2.94, 2.89, 2.93 | 1.78, 1.88, 1.70 | -39% |
| Outbreak, gateway CPU-seconds | 2.72, 2.87, 2.87 | 2.37, 2.50, 2.21 | -17% |

The added memory is about the size of the [reserve](gateway-memory.md). Runs on loaded cores had suggested that
fewer wake-ups delay the vote by 36 ms; these do not show that.

## The final code against 0.1.0

Each run was the cluster's command, and then the collector's. The vCPUs waited for the host for 61 to 135 s in
0.1.0's runs, and 8 to 40 s in the others, so the ratio of the latencies flatters 0.2.0. Every epoch was right and
had all members, and no record was lost.

| Seeds 711 to 713 | 0.1.0 (`420df64`) | `bece722` |
| --- | --- | --- |
| Close to result, p50, ms | 1405, 1680, 1467 | 616, 664, 634 |
| Close to result, p99, ms | 1552, 1918, 1584 | 638, 728, 688 |
| Aggregator CPU-seconds per group and epoch | 2.99, 3.09, 2.92 | **3.23, 3.19, 3.20** |
| Gateway CPU-seconds per epoch | 0.65, 0.66, 0.63 | 0.62, 0.59, 0.60 |
| Largest gateway's peak, MB | 182, 184, 193 | **397, 363, 363** |
| Collector, typical, M records per CPU-second | 9.9, 9.6, 9.9 | 9.6, 9.3, 10.2 |
| The same, peak MiB | 94, 96, 102 | 131, 133, 123 |
| Collector, spoofed flood, M records per CPU-second | 5.2, 5.1, 5.2 | 5.2, 5.4, 5.4 |
| The same, peak MiB | 390, 424, 422 | 519, 489, 489 |

The collector's ranges overlap again, and both versions are slower than on the earlier machine. On a third, shared
machine, this code gave 12.3 to 12.8M. So 12M depends on the machine, and no gain over 0.1.0 is established.
