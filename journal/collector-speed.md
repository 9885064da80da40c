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

## Towards 12M with detection

The profile of typical IPFIX, on a shared Zen 5: the kernel's receive path 43%, decoding 21%, classification 8%, the
blocklist 8%, detection 7%, and its first touch of new pages 3%. No function has over 10%.

| Change | Share of the profile, one run each |
| --- | --- |
| Pause 16 ms instead of 4 between batches, except in an epoch's last 100 ms | Task switches from 1.4% to under 0.7% |
| Look for servers in unused space in one batch of 31 | Classification from 8.3% to 6.7% |
| Sum the traffic in the blocklist filter's loop | 7.6% to 7.3%, which is within the noise |

With the [smaller entries for first SYNs](detector-limits.md), in three alternating runs at a load average of 25:

| | M records per CPU-second | Peak MiB |
| --- | --- | --- |
| Before | 12.7, 12.0, 11.7 | 161, 175, 169 |
| After | 12.3, 12.3, 12.8 | 146, 132, 140 |

The gain in speed is within the noise. At a load average of 60 the same code gave 11.4M. The feeds `ordinary` and
`hosting` of `detection_speed` fill the used-space table. They are no faster, and its larger budget raised their
peak from 250 to 284 MiB up to 340 to 404.

The wrong guess was that the 3% in `native_write_msr` were the pauses' timers: it stayed. Not tried: decoding the usual
fields in one pass, instead of one pass for each.

## Release 0.1.0 against nfcapd and 0.2.0

[The manual](../docs/reference/collector.md#speed) has the command. Three exporters send, and the kernel's delivery to the socket is
charged to them. The collector's time is its listener thread's: reception, decoding, classification, and the test of every record
against a blocklist of 10,200 entries. Debian's nfcapd decodes and writes uncompressed files to memory.

The collector accepts datagrams that the kernel has coalesced (`UDP_GRO`). *Single* rows have none.
*Coalesced* rows, from `--segmentation-offload`, have up to 44 in each read. A network card's receive
offload lies between the two, depending on how bursty the exporters are; that was not measured.

Figures are millions of records per CPU-second, as ranges over three alternating runs of 10 or 20 s on
an otherwise idle AMD EPYC (Zen 3) virtual machine with 32 vCPUs. Up to eight receivers ran at the same
time, on separate CPUs.

| Traffic | Datagrams | Sent, M/s | Collector | With detection | nfcapd | nfcapd lost, % |
| --- | --- | --- | --- | --- | --- | --- |
| IPFIX, typical | Coalesced | 5 | 20.3 to 21.4 | 18.8 to 19.8 | 3.7 to 4.3 | 0 to 2 |
| v9, typical | Coalesced | 5 | 21.8 to 23.6 | 20.2 to 21.8 | not run | |
| IPFIX, typical | Single | 5 | 11.3 to 13.0 | 10.9 to 12.4 | 1.8 to 3.7 | 0 to 40 |
| v9, typical | Single | 5 | 12.7 to 13.4 | 12.1 to 12.8 | 1.8 to 3.3 | 1 to 36 |
| v5, typical | Single | 2 | 9.9 to 11.2 | 9.1 to 10.0 | 5.9 to 7.1 | 0 |
| sFlow, typical | Single | 2 | 4.8 to 5.3 | 4.6 to 5.0 | not run | |
| IPFIX, spoofed flood | Coalesced | 5 | 14.6 to 15.3 | 7.1 to 7.6 | 3.9 to 4.4 | 0 |
| v9, spoofed flood | Coalesced | 5 | 15.9 to 17.2 | 7.4 to 8.1 | not run | |
| IPFIX, spoofed flood | Single | 5 | 9.6 to 10.6 | 5.6 to 6.2 | 1.9 to 3.8 | 0 to 35 |
| v9, spoofed flood | Single | 5 | 10.4 to 12.2 | 5.9 to 6.9 | 1.9 to 3.3 | 3 to 34 |
| v5, spoofed flood | Single | 2 | 8.3 to 9.2 | 4.3 to 5.2 | 6.8 to 7.6 | 0 |
| sFlow, spoofed flood | Single | 2 | 4.3 to 4.5 | 2.9 to 3.2 | not run | |

Sodalis lost no record in any run. Its peak memory, detection included, was 98 MiB for typical traffic
and 426 MiB in the flood, whose longest close took 222 ms. The target of 12M records per CPU-second is
met for typical v9 and coalesced IPFIX, in one run of three for single IPFIX datagrams, and not in a
spoofed flood.

The table is of release 0.1.0. These are three alternating runs of each release on a Zen 5 virtual machine
that also ran builds, with single IPFIX datagrams at 4M to 5M records a second. None lost a record.

| Traffic | Release | Collector | With detection | Peak MiB |
| --- | --- | --- | --- | --- |
| Typical | 0.1.0 | 11.4 to 12.0 | 10.4 to 10.8 | 84 |
| Typical | 0.2.0 | 12.2 to 13.2 | 10.3 to 11.1 | 124 |
| Spoofed flood | 0.1.0 | 9.0 to 9.9 | 4.8 to 5.6 | 406 |
| Spoofed flood | 0.2.0 | 8.3 to 8.8 | 3.7 to 3.8 | 438 |

## Decoding only what a rule can use

The profile of typical IPFIX was the kernel 46%, the listener 44% and the merge 9%, with no function over 10%. The loops ran at about
two instructions a cycle, so only fewer instructions could help. Over 90% of the records are decoded only to be discarded.

One pass now reads six fields of each encoded record. Servers' data and ordinary DNS answers whose source is not near the blocklist
only add to the totals. The other rows are copied together and decoded as before, and so is every record about which there is a doubt.
Selection applies to IPFIX and v9 templates of fixed length with one address family and both counters in at least 4 bytes, and no
normalization or intervals by interface.

Millions of records per CPU-second with detection, in three alternating runs of seed 9041. The receiver had two CPUs of a Zen 5 at load
averages of 20 to 64. The senders reached 4.5M to 5M records a second, and none was lost.

| IPFIX, single datagrams | `757b656` | After | Listener before | Listener after |
| --- | --- | --- | --- | --- |
| Typical | 11.6, 11.6, 11.9 | 14.8, 14.9, 15.2 | 12.8 to 13.5 | 17.4 to 17.7 |
| Outbreak | 10.0, 8.5, 8.9 | 13.2, 12.0, 11.8 | 12.9 to 15.1 | 18.2 to 22.3 |
| Spoofed flood | 6.1, 5.8, 6.4 | 6.4, 6.1, 6.5 | 10.7 to 11.2 | 11.7 to 11.9 |

**The flood gains only 4%.** Every record is needed, and the merge still takes 72 ns for each. Not tried: computing the row once for a
run of observations that differ only in their host.

Single changes were timed once, with both receivers on one core at the same time, because consecutive runs differed by up to 30%.

| Change | Gain |
| --- | --- |
| Selection of servers' data | The listener's user time from 0.97 to 0.78 of its kernel time, in the profile |
| Then reused `recvmmsg` headers, one epoch lookup a millisecond, tables for the predicate, and integer keys of exporters | To 0.61; 21% in all on typical traffic |
| Then DNS answers, the sums in the same pass, 96 messages a batch, an index of the blocklist's ranges, and prefetches of the host filter | 7% more |
| Hints for the index of a destination's total, prefetched in two passes | 12% in an outbreak, 2% in a flood |

### Wrong guesses

- **`add_attempt` was a fifth of a flood because of a store-forwarding stall.** Inlining it removed the stall, and over two epochs the merge took as long.
- **Looking up 64 destinations ahead would overlap their misses.** A lookup is too long for that: 6% slower in an outbreak, and 10% in a flood.
- **Prefetching only the total would suffice.** The miss moved to its hint.
- **Batches that fit the first-level cache would be faster.** 20 KB was 5% slower. Adjacent slots and a batching delay of 2 ms changed nothing.

Rejected on paper: measuring the blocklist's share on a sample, which changes what the dashboard shows; a packet ring, which moves the
copy out of the measured process; and decoding row by row, which saves only a quarter of the instructions.

## Cliffs of the detector of 0.4.0

`detection_speed` has workloads of single packets from random sources to 32,768 addresses. These are the merge's nanoseconds for each record, in one pair of runs side by side on a loaded machine.

| Workload | Before | After | Cause and change |
| --- | ---: | ---: | --- |
| `login-ack` | 257 | 86 | Each record made an entry in the cache of connections, which was evicted at once. From an epoch's fourth eviction on, single packets go to a table that fits the processor's cache. |
| `login-data` | 210 | 154 | A refused host was looked up again without the filter, and the filter was not prefetched. |
| `login-syn` | 522 | 314 | The first cause, and a cache miss for the total of each address. Those totals are now read ahead. Reading only their buckets ahead left it at 481. |

**`login-syn` is still a cliff,** at five times a spoofed flood of one address (52 to 77 ns). Its largest part is the totals of the addresses, which any carpet bombing with SYNs has. `bare-ack`, `lookups` and
`spoofed-udp` took 11 to 64 ns. `reflection`, with 100,000 reflectors, took 79 to 139 ns, and its first close 634 ms of CPU time.

One run of `collector_benchmark` with single IPFIX datagrams at 3M records a second, on the loaded machine, gave these millions of records per CPU-second. **The targets of 14 and 7 are missed.**

| Traffic | With detection | The listener alone | nfcapd |
| --- | ---: | ---: | ---: |
| Typical | 9.7 | 12.2 | 4.3 |
| Spoofed flood | 4.9 | 10.2 | 4.6 |

## Release 0.4.0 against 0.3.0

Commit 22500c49 and release 0.3.0 alternated three times, with seeds 12201 to 12203. Each run sent single IPFIX datagrams at 3M records a second, for 4 epochs; those to nfcapd and to the bare socket had 1. The
receiver had two CPUs and the senders a third, on an AMD EPYC whose other 29 CPUs were saturated. `net.core.rmem_max` stayed at 4 MiB. Each release used its own generator and allocator: the benchmark now has
jemalloc with the product's options. No record was lost.

| M records per CPU-second | 0.3.0 | 0.4.0 | Target | nfcapd |
| --- | --- | --- | ---: | --- |
| Typical, with detection | 13.0, 12.5, 13.1 | 11.3, 11.0, 11.2 | 14 | 4.1, 4.0, 4.2 |
| Typical, the listener alone | 16.6, 15.9, 16.5 | 14.7, 14.3, 14.4 | | |
| Spoofed flood, with detection | 5.7, 5.9, 5.9 | 5.7, 6.0, 6.0 | 7 | 4.2, 4.2, 4.1 |
| Spoofed flood, the listener alone | 11.8, 12.0, 12.0 | 11.3, 11.5, 11.4 | | |
| Longest close in ms, typical | 36, 30, 34 | 14, 19, 13 | | |
| The same in the flood | 36, 38, 33 | 76, 70, 78 | | |

**Both targets are missed.** Typical traffic is 13% slower than in 0.3.0, and the flood is level, with a close that takes twice as long. The 9.7 and 4.9 above are of a single run with another allocator, so the
difference is no measured gain.

The roofline is the receive loop with every datagram rejected: 27.8, 27.3 and 26.8M, or 37 ns a record.

| ns for each record | Receive loop | Rest of the listener | Detection | Total | Budget |
| --- | ---: | ---: | ---: | ---: | ---: |
| Typical | 37 | 32 | 20 | 89 | 71 |
| Spoofed flood | 37 | 51 | 81 | 169 | 143 |

For typical traffic, the bottleneck is the kernel's copy of single datagrams, and after it a flat profile: no function has over 7%. The listener accounts for 8 of the 11 ns that were lost since 0.3.0. In the
flood it is the detector's rows, of which each is written, counted and dropped again. These are the largest parts of a profile of two epochs, as a share of the receiver:

| Part | Typical | Flood | Cause, and why it stays |
| --- | ---: | ---: | --- |
| Shrinking the flood rows | | 13% | Two fifths of it are waits for the counters of hosts and sources. Dropping single samples on arrival would lose the first sample of every light reflector. |
| Converting and appending those rows | 1% | 10% | |
| First writes to new pages | 3% | 8% | A longer run should have fewer. |
| Looking for flows that two exporters report | 8% | 4% | A cache miss for each inspected record. After an exporter's first million records only one datagram in 31 is inspected, so reading the slots ahead would gain about 2%. |

None of these was changed, because even their whole cost would not close the typical gap, and the time went into wrong answers and leaks. The [baselines of light senders](flood-detector.md#baselines-of-light-senders) are
included in all these figures, and were not timed by themselves. The cliff of `login-syn` remains as measured above.
