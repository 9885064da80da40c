# Measurements on an idle machine

**Problem.** The earlier speed figures came from a machine at load averages of 100 to 230. These are
from virtual machines that ran nothing else: 32 vCPUs of an AMD EPYC (Zen 3, without AVX-512) and
125 GiB. Their hosts had other tenants. Versions alternated, and values are in the order of the runs.

## The whole cluster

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

## The collector

Before (`dccd53c`) and after (`17a7982`) the [parallel close](close-time.md), at 5M records a second,
as ranges over three runs each of IPFIX and v9. These two ran on separate machines, not alternately.
[The manual](../docs/collector.md#speed) has the method.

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
