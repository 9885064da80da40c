# What the fixes of 0.4.1 cost in speed

This page compares release 0.4.0 (`ec810099`) with the bug fixes up to `3298be4d`. Later commits were not measured.

**Under a spoofed flood, the collector handles 19% fewer records per CPU-second with the fixes (3.9M against 4.8M), its longest epoch close takes 132 ms against 72 ms, and its peak memory is 20% higher.** A gateway's peak memory is 11% higher (400 MB against 360 MB), and its CPU time 5%. The cluster's p99 is 2% higher. All these medians are outside the release's range. The cluster's p50, the groups' CPU time and the collector's rate on typical traffic are inside it.

## Method

The machine was a 32-core virtual machine (AMD EPYC) that ran nothing else, on a host with other tenants. The two commits alternated, the release first, for three runs each without a warm-up. No run was discarded, and all exited with 0.

```sh
cargo build --release -p sodalis -p sodalis-collector --bin sodalis --example collector_benchmark
target/release/sodalis benchmark --groups 4 --members 40 --epochs 6 --seed 5301 --records-per-second 100000
target/release/examples/collector_benchmark --formats ipfix --scenarios typical,spoofed-flood \
    --receivers sodalis --records-per-second 3000000 --epochs 2 --repeats 1
```

## Results for `3298be4d`

Each cell lists runs 1, 2 and 3. The last column compares the median of the fixes with the release's range.

| Figure | 0.4.0 | With the fixes | Medians | Range |
| --- | --- | --- | --- | --- |
| **Cluster** | | | | |
| Close to result, p50, ms | 669, 690, 702 | 689, 722, 682 | 690, 689 | inside |
| Close to result, p99, ms | 721, 743, 735 | 750, 753, 763 | 735, 753 | **above** |
| Busiest group, CPU-seconds per epoch | 3.768, 3.773, 3.808 | 3.748, 3.803, 3.812 | 3.773, 3.803 | inside |
| Gateway, CPU-seconds per epoch | 0.443, 0.429, 0.43 | 0.451, 0.457, 0.444 | 0.43, 0.451 | **above** |
| Aggregator, peak memory, MB | 447, 390, 420 | 400, 425, 434 | 420, 425 | inside |
| Gateway, peak memory, MB | 357, 369, 360 | 416, 389, 400 | 360, 400 | **above** |
| **Collector, typical traffic** | | | | |
| Million records per CPU-second | 9.1, 8.8, 8.5 | 9.1, 8.8, 8.6 | 8.8, 8.8 | inside |
| The same, listener only | 10.7, 10.3, 10.0 | 11.1, 10.8, 10.5 | 10.3, 10.8 | **above** |
| Longest epoch close, ms | 12, 17, 10 | 19, 16, 20 | 12, 19 | **above** |
| Peak memory, MiB | 178, 175, 174 | 143, 141, 142 | 175, 142 | **below** |
| **Collector, spoofed flood** | | | | |
| Million records per CPU-second | 4.8, 5.1, 4.1 | 4.0, 3.8, 3.9 | 4.8, 3.9 | **below** |
| The same, listener only | 8.4, 8.7, 7.1 | 8.1, 7.7, 7.9 | 8.4, 7.9 | inside |
| Longest epoch close, ms | 62, 72, 72 | 112, 132, 140 | 72, 132 | **above** |
| Peak memory, MiB | 395, 403, 391 | 474, 432, 544 | 395, 474 | **above** |
| **Whole run** | | | | |
| Seconds that the virtual CPUs waited for the host | 3.5, 3.6, 10.6 | 7.1, 6.0, 6.2 | 3.6, 6.2 | inside |

Every run of both commits published 6 of 6 epochs, none wrong, with 100% of the members included, at 4.0M records a second in total. No record was dropped and no sketch was late. The collector benchmark lost 0.000% of its records.

## Limits of the comparison

- Three short runs give only a rough range. The spoofed flood's three figures and a gateway's peak memory are worse than that range in all three runs. The causes were not investigated.
- With six epochs, p99 is in effect the slowest epoch.
- The collector benchmark's allocator setup differs. At 0.4.0 it set `MIMALLOC_PURGE_DELAY=-1` itself, and now it includes the `allocator` module of `sodalis`. Its lower peak memory with typical traffic may come from that change, and does not show that a gateway uses less.
- No faults were injected, and all traffic went over loopback. So these runs show no cost in availability; each bug's entry states that of its fix.

## Earlier measurements

### Results for `dff8170e`

Each cell lists runs 1, 2 and 3. The last column compares the median of the fixes with the release's range.

| Figure | 0.4.0 | With the fixes | Medians | Range |
| --- | --- | --- | --- | --- |
| **Cluster** | | | | |
| Close to result, p50, ms | 670, 665, 649 | 709, 712, 654 | 665, 709 | **above** |
| Close to result, p99, ms | 742, 697, 775 | 775, 757, 697 | 742, 757 | inside |
| Close to result, maximum, ms | 745, 699, 775 | 777, 759, 699 | 745, 759 | inside |
| Busiest group, CPU-seconds per epoch | 3.893, 3.718, 3.725 | 3.772, 3.847, 3.602 | 3.725, 3.772 | inside |
| Mean group, CPU-seconds per epoch | 3.005, 2.868, 2.889 | 2.931, 2.961, 2.794 | 2.889, 2.931 | inside |
| Gateway, CPU-seconds per epoch | 0.454, 0.420, 0.420 | 0.455, 0.446, 0.428 | 0.420, 0.446 | inside |
| Busiest group, MB received per epoch | 359.1, 357.1, 357.1 | 358.4, 356.6, 357.8 | 357.1, 357.8 | inside |
| Upload, MB per member and epoch | 8.297, 8.295, 8.296 | 8.299, 8.298, 8.295 | 8.296, 8.298 | **above**, by 0.01% |
| Aggregator, peak memory, MB | 379, 404, 472 | 427, 402, 464 | 404, 427 | inside |
| Gateway, peak memory, MB | 355, 365, 348 | 404, 401, 381 | 355, 401 | **above** |
| **Collector, typical traffic** | | | | |
| Million records per CPU-second | 8.8, 8.4, 9.3 | 8.0, 9.6, 9.2 | 8.8, 9.2 | inside |
| The same, listener only | 10.3, 9.8, 10.9 | 9.6, 11.8, 11.2 | 10.3, 11.2 | **above** |
| Longest epoch close, ms | 13, 15, 11 | 17, 15, 12 | 13, 15 | inside |
| Peak memory, MiB | 174, 183, 178 | 138, 138, 136 | 178, 138 | **below** |
| **Collector, spoofed flood** | | | | |
| Million records per CPU-second | 4.6, 4.4, 4.6 | 4.2, 4.7, 4.2 | 4.6, 4.2 | **below** |
| The same, listener only | 8.3, 7.7, 8.2 | 8.4, 9.1, 8.4 | 8.2, 8.4 | **above** |
| Longest epoch close, ms | 72, 79, 101 | 133, 93, 109 | 79, 109 | **above** |
| Peak memory, MiB | 491, 439, 441 | 445, 389, 369 | 441, 389 | **below** |
| **Whole run** | | | | |
| Seconds that the virtual CPUs waited for the host | 4.2, 5.5, 7.0 | 3.6, 9.9, 3.7 | 5.5, 3.7 | **below** |

Every run of both commits published 6 of 6 epochs, none wrong, with 100% of the members included, at 4.0M records a second in total. No record was dropped and no sketch was late. The collector benchmark lost 0.000% of its records.

### Before that

A measurement of `d078c345`, whose single runs were not kept, gave a cluster p50 of 708 ms against 804 ms, inside the release's range, and 7.5M against 8.0M typical records per CPU-second, just below it.

The fixes up to `7bdad906` were measured by the same method with seed 5201. No median of latency or CPU time lay outside the release's range. The median p50 was 7% higher, just inside that range, and one run with the fixes was above it.

| Figure | 0.4.0 | `7bdad906` | Medians | Range |
| --- | --- | --- | --- | --- |
| Close to result, p50, ms | 723, 675, 670 | 721, 799, 701 | 675, 721 | inside |
| Close to result, p99, ms | 754, 1,373, 719 | 769, 1,204, 815 | 754, 815 | inside |
| Busiest group, CPU-seconds per epoch | 4.085, 4.087, 3.727 | 3.897, 4.122, 3.750 | 4.085, 3.897 | inside |
| Typical traffic, million records per CPU-second | 7.5, 7.9, 10.8 | 8.9, 7.9, 7.9 | 7.9, 7.9 | inside |
| Spoofed flood, million records per CPU-second | 3.9, 4.0, 4.9 | 5.1, 4.2, 4.2 | 4.0, 4.2 | inside |
| Spoofed flood, longest epoch close, ms | 109, 87, 68 | 55, 93, 76 | 87, 76 | inside |

In that measurement, the second run of each commit waited about a minute of CPU time for the host, which widened the release's range. Without those two runs, both p99 values with the fixes were above both of the release.
