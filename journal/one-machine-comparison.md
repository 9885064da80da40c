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
