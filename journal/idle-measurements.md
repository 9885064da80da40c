# Measurements on an idle machine

**Problem.** The earlier speed figures came from a machine at load averages of 100 to 230. These are
from virtual machines that ran nothing else: 32 vCPUs of an AMD EPYC (Zen 3, without AVX-512) and
125 GiB. Their hosts had other tenants. Versions alternated, and values are in the order of the runs.

## The baseline against `bc2f7ed`

```sh
sodalis benchmark --members 40 --epochs 6 --seed SEED --records-per-second 500000
```

Seeds 7301 to 7304 had not been used before. Each ran once on each commit, with no warm-up, and no run
was discarded. Nine aggregators, 40 gateways and their generators shared the machine, at 20M records a
second over loopback. The vCPUs waited for the host for 0.6 to 9.9 s in a run of 80 s.

| Measure | `baseline` | `bc2f7ed` | Medians |
| --- | --- | --- | --- |
| Close to result, p50, ms | 1483, 1420, 1428, 1345 | 1308, 1301, 1281, 1290 | 1424 to 1296, -9% |
| Close to result, p99, ms | 1578, 1490, 1562, 1420 | 1392, 1440, 1364, 1381 | 1526 to 1387, -9% |
| Aggregator CPU-seconds per group and epoch | 4.84, 4.49, 4.40, 4.16 | 3.24, 3.12, 2.84, 3.02 | 4.44 to 3.07, -31% |
| Gateway CPU-seconds per epoch, with its collector | 0.87, 0.89, 0.89, 0.84 | 0.69, 0.63, 0.59, 0.61 | 0.88 to 0.62, -30% |
| Largest aggregator's peak, MB | 468, 448, 449, 443 | 389, 382, 389, 389 | 449 to 389, -13% |
| Largest gateway's peak, MB | 79, 83, 92, 85 | 180, 194, 197, 202 | 84 to 196, **2.3 times** |
| Sent by a group per epoch, MB | 198, 198, 199, 198 | 205, 204, 204, 204 | +3% |
| Upload per member and epoch, MB | 6.98 in each | 6.98 in each | |
| Members included | 100% in each | 100% in each | |
| Epochs that differ from the ground truth | 0 of 24 | 0 of 24 | |
| Records dropped, of 1.4B a run | 0 | 0 | |
| Late sketches | Not reported | 0 | |

The CPU savings exceed the spread of the runs, but **the target of 2 CPU-seconds is still missed**.
Latency was lower with every seed, and the ranges of p50 do not overlap. The gain is small, though:
128 ms at p50 and 140 ms at p99, where the baseline's own runs span 138 and 158 ms. With 240 samples a
run, p99 is in effect the worst epoch.

The baseline already verified gates, so both sides pay for the proofs. `bc2f7ed` paces an upload over
78 ms, which loopback does not need; a run without pacing was not measured. Loopback also hides any
gain from fewer rounds. The outbreak was not compared.

## Earlier comparisons of the whole cluster

`sodalis benchmark --members 40 --epochs 3`: nine aggregators, the gateways and the generators on one
machine. In all 21 runs below, every epoch was published with all members and equal to the ground
truth, no record was dropped, and a member uploaded 6.98 MB. CPU is per group and epoch, and includes
the first epoch's page faults. With so few epochs, p99 is close to the maximum.

| Comparison | Version | CPU-seconds | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| mimalloc and kept pages; five 5-second epochs, seed 4242 | parent | 4.18, 4.74, 3.96 | 1381, 1348, 1329 | 1440, 1448, 1403 |
| | `dd2bb3b` | 3.80, 3.75, 3.81 | 1272, 1322, 1365 | 1395, 1387, 1420 |
| Fewer wake-ups; seed 4242 | parent | 4.32, 4.28, 4.20 | 1314, 1346, 1282 | 1355, 1404, 1323 |
| | `9398409` | 4.17, 4.04, 4.11 | 1280, 1288, 1304 | 1349, 1330, 1370 |
| All changes; seeds 5151 to 5153; **contended host** | `baseline` | 4.75, 4.84, 4.48 | 1425, 1841, 1589 | 1739, 1929, 1630 |
| | `3e69655` without `17a7982` | 4.58, 4.14, 4.19 | 1776, 1450, 1650 | 1953, 1927, 1729 |
| | `3e69655` | 3.76, 3.71, 3.75 | 1696, 1644, 1676 | 1824, 1727, 1749 |

By the medians, `dd2bb3b` saves 9% of the CPU time, `9398409` 4%, `17a7982` 11%, and all changes
together 21%. The baseline already verified gates. **No change shows a gain in latency here, and the
target of 2 CPU-seconds is missed.** The single run of 1.83 in [share storage](share-storage.md) did
not reproduce; it had AVX-512 and 5-second epochs.

In the last comparison, the vCPUs waited for the host for 50 to 170 s in each run, against under 7 s in
the others, so its latencies cannot resolve a small difference. Gateways got more expensive: 0.51 to
0.53 CPU-seconds an epoch against the baseline's 0.39 to 0.47, and 138 to 154 MB against 70 to 76.
The outbreak was not compared with the baseline.

### Where aggregator CPU time goes

An early epoch of `9398409` under `perf`: AVX2 kernels 25%, zeroing pages 13%, waking and switching
threads 11%, `memset` and `memmove` 8%, AES-GCM 6%, BLAKE3 3%. The guess that zeroing was still the
largest avoidable cost was wrong: in later epochs, profiled on a loaded Zen 5 machine, it was about 1%.
There, a third of the samples were in the compute threads, a third in an epoch's I/O, and a third
between epochs, where only polls, probes and heartbeats run.

Each node had four I/O threads, because it counted the machine's cores instead of its own share.
`17a7982` fixes that, and changes nothing on a machine of up to eight cores. Longer poll and heartbeat
intervals came [later](control-traffic.md).

## The root circuit

At `dccd53c`, in CPU-seconds per party, each a median of three:

| Program | Runs |
| --- | --- |
| `threshold_benchmark --kernel avx2`, one thread | 0.75, 0.77, 0.79 |
| The prototype with `target-cpu=native`, a thread for each party | 1.32, 1.32, 1.61 |
| The prototype with `target-cpu=x86-64-v3` | 1.51, 1.49, 1.60 |

No idle machine with AVX-512 was available for this comparison. On Zen 5 at a load average of 50, that
kernel took 0.56, 0.45 and 0.49.

Later, `f083e22` and `bc2f7ed` alternated with `MIMALLOC_PURGE_DELAY=-1` and
`threshold_benchmark --kernel KERNEL --runs 3`: 40 members, new random votes in each invocation, and
every opened bit checked. The Zen 5 machine was **not idle**. Its load average was 24 to 32 on 32 vCPUs,
and each series was pinned to one of them.

| Machine | Kernel | `f083e22` | `bc2f7ed` | Medians |
| --- | --- | --- | --- | --- |
| Zen 3, idle | `avx2` | 0.714, 0.762, 0.888, 0.757, 0.708 | 0.650, 0.701, 0.727, 0.627, 0.622 | 0.757 to 0.650 |
| | `avx2-vpclmul`, which this machine selects | Not implemented | 0.572, 0.599, 0.688, 0.621, 0.569 | 0.599 |
| Zen 5, loaded | `avx512` | 0.415, 0.368, 0.286, 0.332, 0.404 | 0.279, 0.288, 0.401, 0.280, 0.250 | 0.368 to 0.280 |
| | `avx512`, second series | 0.358, 0.239, 0.332, 0.343, 0.338 | 0.276, 0.209, 0.325, 0.317, 0.331 | 0.338 to 0.317 |

On Zen 3 the selected kernel takes 21% less, and its slowest invocation beats the fastest earlier one.
It misses the target of 0.35. On Zen 5 the median of all ten invocations went from 0.34 to 0.28, and nine
of them meet the target. The ranges overlap widely, so the size of that gain is not established. The arithmetic rooflines on Zen 5 are
0.10 CPU-seconds for `avx512`, 0.27 for `avx2-vpclmul` and 0.32 for `avx2`.

## Commands and HTTP API

`scripts/measure-interfaces.sh` ran three times at each size on `bc2f7ed`, with no other version
between the runs. [Another entry](interface-speed.md#release-010) has the method and all medians. In CPU
milliseconds, by the number of sources:

| | 100 | 10,000 | 100,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| `decode` | Below 10 | 60, 70, 50 | 590, 500, 540 | 4490, 4550, 4550 |
| `replay` | 6120, 2310, 2730 | 2730, 2780, 3200 | 5520, 4840, 5650 | 21310, 19840, 17440 |
| `verify` | Below 10 | 10, 10, below 10 | 70, 70, 70 | 570, 540, 550 |
| `/v1/epochs/latest` | 0.8, 0.8, 0.9 | 10, 15, 15 | 138, 87, 121 | 731, 811, 650 |
| `/v1/stream?after=0&limit=1` | 0.9, 1.1, 0.8 | 15, 17, 16 | 119, 97, 142 | 664, 973, 638 |

Nothing grows faster than its input. Ten times the sources multiply a median CPU time by at most 9.0,
over all commands and requests. The blocklist stops at 65,536 entries, so its growth beyond that is not
measured. The first `replay` on the new machine took over twice the CPU time of the next two; the cause
was not examined.

## The collector

Before (`dccd53c`) and after (`17a7982`) the [parallel close](close-time.md), at 5M records a second,
as ranges over three runs each of IPFIX and v9. These two ran on separate machines, not alternately.
[The manual](../docs/reference/collector.md#speed) has the method.

| | Before | After |
| --- | --- | --- |
| Typical, with detection, M records per CPU-second | 9.9 to 12.1 | 9.9 to 11.9 |
| Spoofed flood, the same | 3.8 to 4.9 | 4.1 to 4.7 |
| Spoofed flood, longest close, ms | 281 to 318 | 193 to 246 |
| Spoofed flood, peak MiB | 252 to 292 | 367 to 385 |
| Lost records | 0 | 0 |

The earlier loss was caused by the load. The flood's cost is the merge, which the partitions did not
reduce measurably. nfcapd reached 1.7 to 4.6 when it wrote to disk and 2.2 to 4.1 when it wrote to
memory, and its first run on each machine was the slowest.

## The baseline against the last code commit

`977e31b` has two small fixes more than `bc2f7ed`. The same command, with 4 epochs and seeds 8811 to 8813,
alternately; every epoch was right and had all members.

| Measure | `baseline` | `977e31b` |
| --- | --- | --- |
| Close to result, p50, ms | 1502, 1426, 1399 | 1292, 1307, 1350 |
| Close to result, p99, ms | 1571, 1472, 1451 | 1363, 1348, 1482 |
| Aggregator CPU-seconds per group and epoch | 4.52, 4.43, 4.37 | 3.13, 2.99, 3.02 |
| Gateway CPU-seconds per epoch | 0.88, 0.89, 0.87 | 0.66, 0.61, 0.61 |

## After the fixes of the defaults

The gateway's CPU budget, its time slice and the decoder changes could each have cost speed. `0931acd` and
`6477af4` ran alternately. No gain is claimed. Every epoch was right and had all members.

| Measure | `0931acd` | `6477af4` |
| --- | --- | --- |
| 40 members, 5 epochs, seeds 7401 to 7403: p99, ms | 1641, 1522, 1460 | 1401, 1472, 1480 |
| The same: aggregator CPU-seconds per group and epoch | 3.38, 3.28, 3.30 | 3.09, 3.26, 3.12 |
| `outbreak` with 6 members, 4 epochs: p99, ms | 1042, 1019, 1022 | 1034, 1079, 1052 |
| Collector with detection, single IPFIX datagrams, one epoch: M records per CPU-second | 11.6, 12.0, 9.2 | 10.7, 10.9, 9.3 |
| The same in a spoofed flood | 5.9, 5.1, 5.6 | 6.2, 5.8, 5.3 |
| `replay` of 1M sources, wall ms | 9080, 9450, 10280 | 8290, 8730, 9580 |
| `decode` of the same, wall ms | 4770, 4820, 6300 | 4820, 5590, 6240 |
| A CrowdSec poll right after the first, CPU ms | 10, 10, 12 | 75, 88, 70 |

The first run of `0931acd` waited 79 s for the host's CPUs. The collector was 8% slower in two pairs of three,
which is inside the old commit's range and was not investigated. The CrowdSec poll now repeats 30 s of changes,
here the whole list. A first attempt at the last five rows ran into its own time limit on both commits.
