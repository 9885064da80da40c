# Collector speed and socket drops

## Problem

The collector reached 9.9M to 11.9M records per CPU-second with detection, and 4.1M to 4.7M in a
spoofed flood, against a target of 12M. Every cluster run with a wrong epoch also had socket drops.

The old benchmark was too kind in one respect. A gateway tests every record against its blocklist, and
the benchmark had none. With 10,200 entries that test was 21% of the profile. All figures here include
it, and mimalloc, for the old code too.

*Idle* figures are from an otherwise idle Zen 3 virtual machine, three alternating runs. *Loaded* ones
are from a Zen 5 at load averages of 12 to 130, where one binary varied by a factor of two.

## Roofline

| Stage, idle | ns a record |
| --- | ---: |
| Receive loop with every datagram rejected, single datagrams | 40 to 52 |
| The same, 44 coalesced | 10 to 12 |
| Budget at 12M a CPU-second | 83 |

With single datagrams the kernel takes over half of the budget. Decoding takes about 20 ns and the
flood's merge 45, so a flood cannot reach 12M that way. A flood's record is written and read about seven
times, 150 bytes in all, which is 10 to 15 ns at an assumed 10 to 15 GB/s. The merge is three to four
times above that, and its profile is flat: adding rows 40%, sorting 20% and the noise passes 35%.

## Result

Millions of records per CPU-second with detection, IPFIX and v9 together, idle:

| Traffic | `f083e22` | `1115cd3` |
| --- | --- | --- |
| Typical, single datagrams | 8.2 to 9.5 | 10.9 to 12.8 |
| Typical, coalesced | 7.7 to 9.1 | 18.8 to 21.8 |
| Flood, single datagrams | 3.9 to 4.4 | 5.6 to 6.9 |
| Flood, coalesced | 3.8 to 4.4 | 7.1 to 8.1 |
| Flood, longest close, ms | 209 to 316 | 136 to 222 |
| Generator, IPFIX | 27 to 30 | 43 to 48 |

The generator's gain includes `UDP_GRO` at its receiver, which saves the kernel the segmentation. The
vote digests of `detection_speed` are equal in `ordinary` and `outbreak`. In `heavy-outbreak` the digest
differs and the number of /24s does not: past the memory limit, the shrink ahead of the close changes
which detail is lost.

## Changes

| Change | Before | After | Measured |
| --- | --- | --- | --- |
| `UDP_GRO`, typical IPFIX | 10.9 to 12.4M | 18.8 to 19.8M | Idle; one binary, two kinds of sender |
| All merge changes, flood | 81 to 107 ns | 44 to 53 ns | Idle |
| The same, outbreak | 64 to 75 ns | 41 to 47 ns | Idle |
| Sort each row once, by two radix passes, with a prefetch in place of the batch of pending rows | 92 to 167 ns | 60 to 71 ns | Loaded, one run |
| Then a table of leading bits before the range search, flat noise loops, and moving rows in runs | 60 to 71 ns | 42 to 59 ns | Loaded, one run |
| The prefetch alone, median time to add a row | 47, 64 ns | 16, 33 ns | Loaded, side by side |
| Select suspicious records by a bit mask, with the table of leading bits, `ordinary` | 8.5 to 11.3 ns | 6.2 to 8.5 ns | Idle |
| A short loop for the usual times, and no output interface; fastest decoding, IPFIX and v9 | 17.5 to 19.8 ns | 15.3 to 17.7 ns | Loaded, side by side |
| Size the blocklist filter by its entries, and filter IPv6 too; share of the profile | 21% | 13% | Loaded, one run |

Limiting a batch to 64 KiB, and skipping runs of single rows in a fold, were not timed by themselves.

## Wrong guesses and failures

- **The merge's cost was cache misses.** A quarter of it was `merge_rows`: merging at every eighth moved
  each row about nine times.
- **16 messages are a small batch.** Coalesced, they are 1 MB, and lookups in a 16 KB table then missed
  the cache.
- **A prefetch of one line into the first-level cache would beat two into the second.** It gave 20 and
  30 ns against 16 and 33.
- **Dropping noise ahead of the close would shorten it.** It stayed at 116 to 159 CPU-ms, against 93 to
  169, because the last sixteenth is now unsorted. What it removes is the wait for a shrink.
- **Deferred sorting is free.** It moved into the shrink, whose longest call in a heavy outbreak went from
  0.65 to 0.89 CPU-seconds up to 0.80 to 1.08.
- **Ports missing from a flood's result exceeded the sketch's capacity.** The new `spoofed-unused`
  scenario had found a bug instead: the first, supposedly lossless shrink kept 16 ports of each host.
  Keeping all of them needed a later step that drops them. That step first ran on every table, and the
  heavy outbreak's longest call was 1.13 to 1.48 CPU-seconds until it skipped the tables that it cannot
  shrink.

`recvmmsg` in nix 0.32 does not restore a header's control length. A reused header would lose the
segment length after one single datagram, so headers are allocated for each call.

Not tried: io_uring, a smaller `FlowRecord`, and decoding the remaining fields only for suspicious
records. The timestamp of each datagram stays, because a backlog must count in its own epoch.

## Drops

The buffer of 64 MiB held an estimated 0.4 s at 5M records a second, at 2.3 KB of kernel memory a
datagram. 160 MiB holds a second. The generator used to send all missed evidence in one burst after a
stall; it now leaves 2 ms between steps, and sends nothing after the close.

Five members at 5M spoofed records a second shared six loaded cores with their generators and nine
aggregators. Two runs dropped nothing and had no late sketch. Four later ones dropped up to 0.5%, and
had late sketches unless the offset was raised. In the one that was traced, the listener was runnable
almost throughout and got 9% to 47% of a core. No buffer covers that.

## After the decoder's fixes

All figures are from a shared Zen 5, where one binary varied by 20% or more between runs. The receive loop
alone took 47 ns a record, so the roofline for single datagrams is 21M records per CPU-second. The rest of
the typical profile was decoding and health (about 25%), the blocklist test (13%) and classification (5%).

The fixes first made decoding slower: the check for missing fields doubled the cost of the health counts.

| Change | Gain | Measured |
| --- | --- | --- |
| The blocklist's bitmap of 256 KiB becomes a Bloom filter of 32 KiB | From 26 to 33, down to 17 to 23 | Samples per 100 of the kernel's |
| Warnings from one datagram in 31, after a million records | From 14 to 16, down to 5 to 6 | The same |
| Compare with the last used key before hashing | From parity with 0.1.0 to 15% faster | In memory, one exporter, alternating |
| Inline sFlow's packet parser, and test for a tunnel before copying the packet | 52 to 42 ns | The same, fastest pass |

In memory, IPFIX and v9 went from 13.1 to 11.1 ns a record. sFlow went from 32.5 to 38.2 ns, which remains
a loss. Over sockets, the listener went from 11.4 to 12.0M records per CPU-second up to 12.2 to 13.2M on
typical traffic. In a spoofed flood it fell from 9.0 to 9.9M down to 8.3 to 8.8M, and with detection from
4.8 to 5.6M down to 3.7M. Those runs include the new detection rules, whose share was not profiled.

Without a measurable gain: six health counts packed into one word, batches of 16 KiB, and a batching delay
of 1 ms. Storing the interval while initializing each record was slower, because it turned a copy into 14
scattered stores.
