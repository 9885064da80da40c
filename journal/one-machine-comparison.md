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

## `bece722` against 0.1.0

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

## `c0fc67f` against three earlier versions

Each run was the cluster's command and then, except against the baseline, the collector's, with `net.core.rmem_max=167772160`.
In all 18 runs, every epoch was published with all members and equal to the ground truth, and the cluster dropped no record.
The collector's loss was 0.000% at 5.00M records a second. Its rates are in millions of records per CPU-second.

| Seeds 12101 to 12103 | 0.1.0 (`420df64`) | `c0fc67f` | Medians |
| --- | --- | --- | --- |
| Close to result, p50, ms | 1239, 1374, 1308 | 549, 678, 562 | -57% |
| Close to result, p99, ms | 1328, 1491, 1373 | 602, 717, 579 | -56% |
| Aggregator CPU-seconds per group and epoch | 3.14, 3.17, 2.93 | 3.18, 3.37, 3.07 | Ranges overlap; **higher with every seed** |
| Gateway CPU-seconds per epoch | 0.66, 0.67, 0.62 | 0.56, 0.53, 0.47 | -19% |
| Largest aggregator's peak, MB | 368, 359, 368 | 340, 363, 363 | Ranges overlap |
| Largest gateway's peak, MB | 170, 178, 179 | 277, 327, 301 | **+69%** |
| Sent by a group per epoch, MB | 204, 205, 204 | 132, 132, 133 | -35% |
| Written by a group per epoch, MB | 188 in each | 1.1, 1.0, 1.1 | -99% |
| Written by a gateway per epoch, MB | 3.7 in each | 7.6 in each | **2.0 times** |
| Upload per member and epoch, MB | 6.98 in each | 7.41 in each | **+6%** |
| Collector, typical, with detection | 11.3, 10.5, 11.6 | 12.5, 11.8, 16.1 | +11% |
| The same, the listener alone | 11.8, 11.0, 12.1 | 13.6, 12.8, 17.8 | +15% |
| The same, longest close, ms | 45, 13, 54 | 3, 5, 2 | -93% |
| The same, peak MiB | 90, 90, 92 | 137, 147, 131 | **+52%** |
| Collector, spoofed flood, with detection | 6.1, 6.6, 6.1 | 7.4, 7.6, 8.2 | +25% |
| The same, the listener alone | 10.4, 11.1, 10.2 | 12.8, 14.0, 14.3 | +35% |
| The same, longest close, ms | 153, 143, 178 | 39, 28, 24 | -82% |
| The same, peak MiB | 422, 424, 424 | 467, 491, 455 | **+10%** |
| vCPU wait for the host, s | 2, 9, 3 | 4, 48, 4 | |

| Seeds 12104 to 12106 | The baseline (`0a755c1`) | `c0fc67f` | Medians |
| --- | --- | --- | --- |
| Close to result, p50, ms | 1555, 1839, 1506 | 639, 625, 624 | -60% |
| Close to result, p99, ms | 1679, 2143, 1957 | 676, 675, 696 | -65% |
| Aggregator CPU-seconds per group and epoch | 4.96, 5.43, 4.76 | 3.61, 3.46, 3.44 | -30% |
| Gateway CPU-seconds per epoch | 0.93, 1.10, 0.98 | 0.64, 0.55, 0.54 | -44% |
| Largest aggregator's peak, MB | 409, 443, 445 | 321, 363, 337 | -24% |
| Largest gateway's peak, MB | 74, 75, 69 | 288, 303, 282 | **3.9 times** |
| Sent by a group per epoch, MB | 197, 198, 198 | 132 in each | -33% |
| vCPU wait for the host, s | 20, 68, 28 | 15, 8, 8 | |

The baseline waited longer for the host, and was slower than with seeds 607 to 609, so these ratios probably overstate the gain.

| Seeds 12107 to 12109 | `3adfed6` | `c0fc67f` | Medians |
| --- | --- | --- | --- |
| Close to result, p50, ms | 550, 639, 555 | 558, 668, 612 | Ranges overlap; **higher with every seed** |
| Close to result, p99, ms | 575, 3429, 713 | 573, 797, 698 | Ranges overlap |
| Aggregator CPU-seconds per group and epoch | 3.08, 4.08, 2.97 | 3.13, 3.26, 3.19 | Ranges overlap |
| Gateway CPU-seconds per epoch | 0.62, 0.63, 0.55 | 0.48, 0.52, 0.51 | -17% |
| Largest aggregator's peak, MB | 345, 362, 362 | 342, 359, 338 | Ranges overlap |
| Largest gateway's peak, MB | 363, 367, 367 | 294, 292, 282 | -20% |
| Collector, typical, with detection | 11.7, 8.9, 10.6 | 12.7, 13.4, 15.4 | +26% |
| The same, the listener alone | 12.5, 9.5, 11.4 | 13.8, 14.4, 16.8 | +26% |
| The same, longest close, ms | 5, 6, 3 | 4, 2, 3 | Ranges overlap |
| The same, peak MiB | 135, 137, 139 | 125, 131, 131 | -4% |
| Collector, spoofed flood, with detection | 6.7, 5.4, 5.9 | 5.9, 5.7, 6.8 | Ranges overlap |
| The same, the listener alone | 11.7, 9.4, 10.2 | 10.4, 10.2, 12.2 | Ranges overlap |
| The same, longest close, ms | 35, 44, 29 | 22, 36, 22 | Ranges overlap |
| The same, peak MiB | 489, 495, 487 | 497, 489, 487 | Ranges overlap |
| vCPU wait for the host, s | 3, 194, 39 | 13, 116, 29 | |

This host was contended. The run with p99 of 3,429 ms had one slow epoch and one late sketch, so it is no evidence of a gain in latency.

With detection, typical traffic met the collector's target of 12M in five of six runs, and **a spoofed flood missed it in all six**.
The flood's 25% gain over 0.1.0 is doubtful: on the third machine, `c0fc67f` gave 5.7 to 6.8M, as 0.1.0 did on the first.
