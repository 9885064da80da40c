# What the fixes of 0.4.1 cost in speed

Release 0.4.0 (`ec810099`) against the bug fixes up to `7bdad906`. Later commits were not measured.

**No median of latency or CPU time lies outside the release's range.** The median close-to-result p50 is 7% higher (721 ms against 675 ms), just inside that range, and one run with the fixes (799 ms) is above it. Three short runs can neither show nor exclude a cost of that size.

## Method

The machine was a 32-core virtual machine (AMD EPYC) that ran nothing else, on a host with other tenants. The two commits alternated, the release first, for three runs each without a warm-up. No run was discarded, and all exited with 0.

```sh
cargo build --release -p sodalis -p sodalis-collector --bin sodalis --example collector_benchmark
target/release/sodalis benchmark --groups 4 --members 40 --epochs 6 --seed 5201 --records-per-second 100000
target/release/examples/collector_benchmark --formats ipfix --scenarios typical,spoofed-flood \
    --receivers sodalis --records-per-second 3000000 --epochs 2 --repeats 1
```

## Results

Each cell lists runs 1, 2 and 3. The last column compares the median of the fixes with the release's range.

| Figure | 0.4.0 | With the fixes | Medians | Range |
| --- | --- | --- | --- | --- |
| **Cluster** | | | | |
| Close to result, p50, ms | 723, 675, 670 | 721, 799, 701 | 675, 721 | inside |
| Close to result, p99, ms | 754, 1,373, 719 | 769, 1,204, 815 | 754, 815 | inside |
| Close to result, maximum, ms | 757, 1,420, 720 | 770, 1,208, 819 | 757, 819 | inside |
| Busiest group, CPU-seconds per epoch | 4.085, 4.087, 3.727 | 3.897, 4.122, 3.750 | 4.085, 3.897 | inside |
| Mean group, CPU-seconds per epoch | 3.158, 3.238, 2.873 | 3.032, 3.215, 2.915 | 3.158, 3.032 | inside |
| Gateway, CPU-seconds per epoch | 0.479, 0.456, 0.417 | 0.451, 0.479, 0.438 | 0.456, 0.451 | inside |
| Busiest group, MB received per epoch | 358.8, 359.3, 358.3 | 357.7, 358.5, 357.2 | 358.8, 357.7 | **below** |
| Upload, MB per member and epoch | 8.300, 8.303, 8.296 | 8.298, 8.302, 8.298 | 8.300, 8.298 | inside |
| **Collector, typical traffic** | | | | |
| Million records per CPU-second | 7.5, 7.9, 10.8 | 8.9, 7.9, 7.9 | 7.9, 7.9 | inside |
| The same, listener only | 8.8, 9.2, 12.8 | 10.6, 9.6, 9.6 | 9.2, 9.6 | inside |
| Longest epoch close, ms | 10, 14, 7 | 12, 12, 18 | 10, 12 | inside |
| Peak memory, MiB | 172, 171, 175 | 129, 129, 129 | 172, 129 | **below** |
| **Collector, spoofed flood** | | | | |
| Million records per CPU-second | 3.9, 4.0, 4.9 | 5.1, 4.2, 4.2 | 4.0, 4.2 | inside |
| The same, listener only | 6.8, 7.2, 8.4 | 8.6, 7.3, 7.2 | 7.2, 7.3 | inside |
| Longest epoch close, ms | 109, 87, 68 | 55, 93, 76 | 87, 76 | inside |
| Peak memory, MiB | 456, 491, 427 | 317, 455, 372 | 456, 372 | **below** |
| **Whole run** | | | | |
| Seconds that the virtual CPUs waited for the host | 4.6, 67.9, 2.2 | 9.9, 59.2, 15.3 | 4.6, 15.3 | inside |

Every run of both commits published 6 of 6 epochs, none wrong, with 100% of the members included, at 4.0M records a second in total. No record was dropped and no sketch was late. The collector benchmark lost 0.000% of its records.

## Limits of the comparison

- The second run of each commit waited about a minute of CPU time for the host, and has that commit's worst p99. This widens the release's range: without those two runs, both p99 values with the fixes are above both of the release.
- With six epochs, p99 is in effect the slowest epoch.
- The collector benchmark's allocator setup differs. At 0.4.0 it set `MIMALLOC_PURGE_DELAY=-1` itself, and now it includes the `allocator` module of `sodalis`. Its lower peak memory may come from that change, and does not show that a gateway uses less.
- No faults were injected, and all traffic went over loopback.
