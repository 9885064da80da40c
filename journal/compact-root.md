# A compact root for large consortia

**Problem.** A member uploads 8.3 MB in each epoch, of which 3.7 MB are the two explicit copies of a bitmap with a bit for every IPv4 /24.
With 400 members, a group receives 2.2 GB of shares and their standby copies, and that transfer is half of the time to a result.
The aim was a layout of 3 MB, which no layout with that bitmap can meet.

## Options

| Root | Upload | Status |
| --- | ---: | --- |
| The bitmap, with the large layout's smaller tables | 6.1 MB | Built, and available through the settings |
| A mask of 16-cell rows, and a Reed-Solomon polynomial for the rows | 2.4 MB, computed | The [prototype](../experiments/sharing/README.md) `polynomial_root` |
| **A mask of 64-cell words, and a retrieval table for the words** | 2.8 MB | Chosen |
| A bitmap of /22s, opened first | About 3 MB | Not built. It opens prefixes that are not in the result, and with many members nearly all of them. |
| Distributed point functions | Over 8 MB | A key for 32,768 votes is larger than the bitmap. |
| Half of the address space in each epoch | About 4 MB | It moves votes to another epoch. |

A compact root needs a proved product for each member and row, because a table cannot read as zero for the rows that it lacks. The proof's cost follows the
number of rows, and a word gate multiplies 64 cells as cheaply as 16. So the prototype's rows would take four times the products, for
a root that is 0.2 MB smaller. The words also reuse the ribbon tables and the masked rows, and need no new kernel. A gateway builds the
large sketch in 4 to 5 ms, where the polynomial alone took 22.

Wide rows have a price: a sweep can cover 21% of the address space in one epoch, instead of 10%. Checking the density of the
expanded cells would restore that bound, with a further AND gate for each word. It was not built.

## Both sides of the trade-off

    MIMALLOC_PURGE_DELAY=-1 cargo run --release -p sodalis-mpc --example descent -- uneven 400 4241 large 4

In `uneven`, the largest member has 25,000 /24s and the median one 364. The figures are per group and epoch, on a loaded AMD EPYC (Zen 5), without TLS or disks.
The first three rows have seeds 4241 to 4243, and the others one seed. Every result equals the plaintext merge. The last column adds the shares and their
standby copies by calculation.

| Members, `min_reporters` | Layout | Upload, MB | MB before and after the manifest | CPU-seconds | Received, MB |
| --- | --- | ---: | --- | --- | ---: |
| 400, 4 | Default | 8.2 | 30, 413 | 4.7 to 5.0 | 2,630 |
| | The bitmap with smaller tables | 6.1 | 18, 408 | 4.0 to 4.2 | 2,045 |
| | **Large** | 2.8 | 18, 909 | 7.1 to 8.2 | 1,685 |
| 400, 3 | Default | 8.2 | 65, 317 | 4.2 | 2,570 |
| | Large | 2.8 | 33, 700 | 6.2 | 1,490 |
| 2,000, 6 | Default | 8.2 | 272, 1,022 | 42, short of memory | 12,200 |
| | The bitmap with smaller tables | 6.1 | 91, 975 | 19 | 9,160 |
| | **Large** | 2.8 | 91, 1,728 | 38 | 5,610 |

So the compact root trades bytes for CPU time. It meets the 3 MB, but **misses the target of 1,000 MB** for a group at 400 members, and its circuits take about
twice the time of the bitmap's. It was chosen because the members' uplinks and the nodes' links fill first. The bitmap with smaller tables needs
no code of its own, and suits operators with fast links and few cores.

On a cluster of 4 × 3 nodes with four cores, 400 members with the large layout and `min_reporters = 4` had five exact results, after 7.0 to 17.5 s.
The busiest group received 1.9 GB and took 36 CPU-seconds in an epoch. With the default layout, three of three epochs failed there. These machines
had 10% to 60% steal time, so the times say little, but they showed an [overload that sustained itself](four-group-evaluation.md#load-that-demotes-healthy-nodes).

## Making it cheaper

The first version took 15 ms more for each member than the bitmap. These figures are for a seventh of the root and 400 members, with
old and new at the same time on one core, once each.

| Change | CPU-seconds after the manifest |
| --- | --- |
| Prefetching the members' words, tables of subset sums for the proof's weights, and a [larger window](long-round-trips.md) | 1.08 to 0.88 |
| The factors are read in place, and a party sends its own products too, so one pass over the members replaces three | 0.98 to 0.75 |

The second change also removed 2 KB of buffers for each member and chunk in flight, with their zeroing and copies. It speeds up the rows of
every layout from 225 members on: 0.37 to 0.30 CPU-seconds with the bitmap.

What remains at 2,000 members is flat: the prover 21%, the tables' look-ups 18%, the verifiers 10%, zeroing and copies 10%, and the sums 5%.

| Counted, not built | Gain |
| --- | --- |
| A prover whose first round stays in GF(2^64), and never stores the full vectors | About 5% |
| A table whose equations are shifts of one pattern, read with whole vectors | About 12%, but clustered sources could overfill it |
| Keeping the first step's sums for the second | A round, and little time unless most words have a released cell |

## The IPv6 shards

The default layout's one IPv6 shard is 13% of a sketch, so its evaluator's link overflowed near 1,030 members. The large layout has four
of 50 KB, each smaller than an IPv4 shard. At 2,000 members, one of them brings its evaluator 67 MB instead of 700.

They are split by /24, because [the other splits](two-product-root.md#the-ipv6-shard-stays-one) disclose more or save nothing. A
member then has 768 rows under one /24, which hold about 380 sources with a host each. The default layout keeps its one shard.

## What went wrong

A shard that released nothing read its members' votes from a bitmap that it did not have, and panicked. No test showed it, because the
small test layouts have shards that are larger than such a bitmap. The simulation of 400 members did.
