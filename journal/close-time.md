# From the close to the signed submission

## Problem

A submission must be ready 475 ms after the close, or [its votes are an epoch late](upload-timing.md).
On 3-core shared machines an outbreak took 549 ms on average and up to 734 ms. The goal was 150 ms
on two idle cores, with the same reports and sketches and no more memory.

All times here are from a 32-vCPU virtual machine at a load average of 60 to 190, where one binary's CPU
time varied by a factor of two. Versions ran side by side, with mimalloc. The outbreak is the
generator's: 1M /24s, about 5.5M rows and 3.06M votes. The floods have 50M records an epoch.

## Stages and roofline

| Stage, outbreak | CPU ms before | Least work |
| --- | ---: | --- |
| Close | 175 to 570; up to 850 on new pages | Read 110 MB of rows, write 73 MB of votes |
| Sketch | 125 to 250; up to 400 on new pages | Read the votes, insert 1.1M ribbon equations |
| Shares and commitments | 2 to 4 | 3.5 MB through AES twice and BLAKE3 |

At an assumed 10 GB/s a core, those bytes take 26 ms; at an assumed 20 ns each, the equations take 22 ms.
We are about eight times above that. The profile is now flat: attribute votes 87 ms, candidates 55, ribbon
insertions 49, two tally passes 40, noise estimates 18 and the window 14.

## Changes

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| IPv4 partitions by /16; votes in chunks that reuse the rows' memory. One thread, outbreak close | 674, 353, 338 ms | 244, 248, 256 ms | Yes |
| Two threads for the close and the sketch, outbreak wall time, 9 epochs | 276 to 501 ms | 231 to 287 ms | Yes |
| Two threads at the memory limit, longest merge call in a flood, calling thread | 393 ms | 167 ms | Yes |
| Radix sort, share of a flood's profile | 13.0% | 5.5% | Yes |
| Grow small tables by an eighth, peak memory in a flood | 423 MiB | 341 MiB | Yes |
| 512 partitions instead of 256, the same | 356 MiB | 289 MiB | Yes |
| Tally a block in one pass, outbreak close | 272, 271, 293, 322 ms | 283, 242, 287, 273 ms | Yes, within the noise |
| Look for flood probes only if a flood has some | 283, 242, 287, 273 ms | 244, 268, 278, 248 ms | Yes, within the noise |
| Distribute rows in batches, ns a record to add a row | 60 | 42 | Yes |
| Sort absent keys by slot, ribbon insertions | 70 ms | 57 ms, and 6 to sort | Yes |
| Votes stored by field, outbreak peak memory | 295 to 324 MiB | 247 to 261 MiB; no faster | Yes |
| 32 partitions, merge time of a flood | 6.8 s | 8.1 s | No |
| A bitmap in front of the map of parent rows, candidates | 69 ms | 68 ms | No |
| Thermometer codes by counting | | No gain | No |
| Merge at a quarter of the sorted rows instead of an eighth | 5.7 to 6.5 s an epoch, stall 181 to 227 ms | 5.0 to 5.8 s, stall 228 to 279 ms, 32 to 55 MiB more | No |
| A branchless merge, samples in the merge at a quarter | 1,198 to 1,308 | 1,434 to 1,570 | No |

Rows with one pair of figures were run once. The gateway also keeps its freed pages now, as an aggregator
does. That was not timed by itself, because the benchmark's epochs follow each other without a pause.

## Result

| Old on one thread, new on two | Old | New |
| --- | --- | --- |
| Outbreak, wall time of close, sketch and shares, two series of three runs | 331 to 537, 325 to 1,230 ms | 184 to 323, 282 to 372 ms |
| Flood on used space, the same, three epochs | 257 to 660 ms | 106 to 174 ms |
| Flood on unused space | 265 to 345 ms | 129 to 183 ms |
| The generator's flood, in typical traffic | 420 to 496 ms | 187 to 304 ms |
| Longest merge call in a flood | 419 to 490 ms | 181 to 223 ms |
| Merge time of a flood's epoch, calling thread | 6.5 to 7.8 s | 5.6 to 5.9 s |
| Peak memory, outbreak | 303 to 377 MiB | 227 to 270 MiB |
| Peak memory, flood | 223 to 265 MiB | 291 to 354 MiB |

Digests of the votes and of the sketches were equal in every run. The private evidence differs in
which sources it lists among equal counts at its limit: now the lowest prefixes, whatever their rule.
Past the memory limit, ties among the lightest sources follow partition order instead of address order.

## Wrong guesses

- **Cache-sized partitions would halve the CPU time.** A first run showed 155 ms against 330, but
  it had met a quiet moment. In later pairs the one-thread gain is mostly within the noise. The threads
  give the gain.
- **Smaller tables need less memory.** All partitions grow together, and the peak rose by 190 MiB. Part
  was unused capacity, which huge pages make resident. The rest is probably memory that mimalloc's
  pages for objects under 512 KiB do not pass on to larger objects: 512 partitions stay below that size.
- **Scattering rows is free.** Inside the large per-record function, each store's cache miss stalled.

## Open

- The goal is not shown on idle cores, and a flood needs 70 to 100 MiB more than before.
- Real processes on this machine still miss the offset. With 5 members, `sketch_ready_seconds` was 210 to
  866 ms in two outbreak runs, with every answer right. At 5M spoofed records a second it was 186 to 734 ms
  in two runs. Their sockets dropped 18% and 20% of the records, so the results differed from the ground
  truth. One run of an earlier binary, under a higher load, took 1.1 to 3.4 s and dropped 43%.
- Merging a flood takes 110 to 190 ns a record here, mostly on one thread. At 5M records a second that is
  most of a core, and a backlog that outlasts half the offset goes into the next epoch.
- A close can wait for a shrink at the memory limit, which costs 0.9 CPU-seconds in a heavy outbreak.
- IPv6 has one partition, so it closes on one thread.

## Moving the work into the epoch

The streamed upload starts 100 ms after the close, so the close got a budget of 30 ms. All times are CPU
times at a load average of 30 to 80 on 32 vCPUs, where one binary varied by a factor of two.

| Change | Measured on | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Vote ahead, and replace the changed sources' votes and entries at the close | Outbreak with 15% of its sources changed | 233 ms | 190 to 305 ms | No |
| Vote ahead, append only changed votes, and patch the window after the close | The same | 125 to 147 ms | 77 to 93 ms | Yes |
| The same | The generator's outbreak, whose probes end before the close | | 5 to 14 ms | Yes |
| A second preparation, 250 ms ahead | Spoofed flood without real sources | 196 ms | 65 ms | Yes |
| Drop spoofed rows by dense counters, without sorting | `spoofed-flood` | 107 to 274 ms | 46 to 114 ms | Yes |
| The same, and vote ahead although the epoch is noisy | `spoofed-unused` | 164 to 212 ms | 61 to 129 ms | [Not the votes](#whether-the-preparations-change-a-result) |
| No floors for blocks without a heavy source | `spoofed-flood` | 50 to 114 ms | 40 to 43 ms | Yes |
| Ports in a map, and evidence cut before it is merged | `typical` | 5 to 9 ms | 3 to 6 ms | Yes |

Only the second row was timed alternately three times. The wrong guess was that replacing votes is cheap:
it copies all 3M of them and the whole window. More rows never remove a vote, so appending suffices.

The price is paid where hosts probe throughout the epoch. Half of the sources then change between the two
preparations, and a record of such an outbreak costs 100 to 140 ns instead of 61 to 68. Peak memory rose
from 259 to 438 MiB there, and from 325 to 450 MiB in a flood.

Over real sockets, in three alternating runs against 0.1.0 and with the faster decoder:

| M records per CPU-second | 0.1.0 | Now |
| --- | --- | --- |
| `typical` | 11.5, 9.7, 10.4 | 13.0, 11.3, 11.5 |
| `spoofed-flood` | 5.9, 4.7, 4.9 | 5.8, 5.2, 5.7 |

## The sketch of an outbreak

On separate two-core machines an outbreak's sketch was ready 350 to 600 ms after the close, and the slots end at 250 ms. The example `build_time` of `sodalis-sketch` times the build and the sharing of 1,016,000 /24s. These are the medians of 15 epochs, in three alternating runs at a load average of 25. The new version also has the larger tables of the [spare capacity](spare-capacity.md).

| ms | Old | New |
| --- | --- | --- |
| Two cores, first IPv4 shard | 31, 33, 32 | 24, 21, 23 |
| Two cores, last shard | 67, 70, 69 | 65, 55, 61 |
| One core, last shard | 136, 109, 124 | 103, 100, 98 |
| 27,000 /24s on two cores, last shard | 9, 8, 10 | 10, 11, 11 |

| Change | Outcome, from single profiles | Kept |
| --- | --- | --- |
| Rank the /24s as 4 bytes each, and fetch attributes only for those that can get a row, on all threads | The first IPv4 shard in 36 instead of 49 ms, on one core | Yes |
| Insert the absent keys in batches, without a branch | Small: the loads wait for the cache | Yes |
| Solve rows with tables of 16 sums, and presence bits a byte at a time | 27,000 /24s in 14 instead of 20 ms, on one core | Yes |
| Scan the indices backwards for the row filter | Four times slower than forwards | No |
| Compile for AVX2 and BMI2 | 99, 90 and 100 ms against 103, 100 and 98 | No |

The wrong guess was that mispredicted branches dominate, and that removing them would halve the time. The profile is flat: no function has more than 11%.

With `upload_timing` and 3M records a second, over 8 epochs, the last shard was ready after 88 ms on two cores, and at most 148. On one core it was 131, and at most 193. No slot was missed. The separate machines were not run again, and a gain of a tenth to a fifth would not bring them within the slots. That needs a later offset, or a sketch that is built during the epoch and patched at the close, which was not built.

## The detector's cost in 0.2.0

Most scan records are handled before the close; the close handles the rest on up to four threads.

```sh
MIMALLOC_PURGE_DELAY=-1 cargo run --release -p sodalis-detect --example close_time outbreak 3000000 4
```

These are CPU times at 5M records a second, on a busy shared virtual machine:

| Scenario | Detection, ns a record | Close, ms |
| --- | --- | --- |
| `typical` | 10–16 | 3–9 |
| `outbreak` | 29–41 | 5–14 |
| `spoofed-flood` | 48–81 | 40–43 |
| `spoofed-unused` | 53–107 | 111–197 |

An outbreak whose hosts all probe until the close takes 70 to 180 ms. A feed in which 90% of the records
are clients' bare ACKs takes 30 to 35 ns a record unsampled, and 70 to 90 ns and 600 MiB from an interval of 32 on. The
example `detection_speed` measures such feeds, and `spoofed_flood` checks the noise floors.

## Half the CPU time for the sketch

In a later outbreak on separate machines, 14 of 280 sketches were late. A profile of one gateway showed 205 ms of CPU time for the sketch in the first 250 ms, 72 for the listener, 71 for the history of the member's own reports, and 50 for the generator. No first shard was late: the values above 200 ms in `first_shard_ready_seconds` were the rebuilds. So the limit was the build's total CPU time.

The build stays a function of the final report alone, and its table seeds are still drawn after the close. With fixed seeds, `build_time` prints the same digest before and after. The machine was shared, and one binary's time varied by a factor of two. So the parts are ms of 1,016,000 /24s on one core, from single profiles at unequal loads.

| Change | Before | After | Kept |
| --- | ---: | ---: | --- |
| Presence table: equations by field, AVX2 or AVX-512 for hashes and shifts, `popcnt` to solve | 53 | 13 to 20 | Yes |
| Rows: one batched elimination whose steps are replayed for the values, and a sort only if a row does not fit | 48 | 16 to 24 | Yes |
| Partition: one counting sort by shard and class, and 4 bytes for a prefix of up to 32 bits | 45 | 16 to 24 | Yes |
| `solve_words` compiled for AVX-512: the compiler used gathers | 7 | 12 | No |
| Removing the stored equations in the loop that reads the pivots | 8 | 14 | No |
| Not sorting the absent keys, under memory contention | 17, with the sort | 17 | No |

| Alternating, ms | Old | New |
| --- | --- | --- |
| `build_time`, one core, median | 149, 132, 92 | 81, 48, 64 |
| `sodalis benchmark --members 5 --scenario outbreak --epochs 3`: last shard of a gateway on two cores of its own, range of four epochs | 72 to 123, 75 to 170, 83 to 107 | 36 to 58, 36 to 55, 49 to 74 |
| The same, late sketches of 15; the other processes shared three cores | 11, 13, 12 | 0, 0, 1 |

The benchmark's rows also have two changes that were not timed alone. The next epoch's counts stay queued for the first 250 ms, and the history reads a report after 625 ms.

**A sketch that is built ahead and patched was not built.** Flood votes exist only at the close, and change the rows of every shard. An absent key that gets a row cannot leave a ribbon table, so the presence table would need the steps of all its 1M equations. From the profile, patching would save a third to two fifths of the new time, for about 80 MB more, and for a longer preparation.

## Sources that change until the close

The generator sends a source's probes together, and none after 60% of the epoch. `close_time outbreak 100000 3 shuffled` spreads them over the epoch. Its close then took 83 to 99 ms, and the preparation 250 ms ahead took 183 to 334 ms. About 45 ms of each pass were scans of all rows, window entries and digests.

An index of the sources replaces those scans, so four more passes are cheap: 625, 125, 62 and 25 ms ahead. An overdue pass runs at once. The four are skipped while the probes are noisy.

| CPU ms, three epochs | Old | New |
| --- | --- | --- |
| Close | 83, 90, 99 | 15, 15, 16 |
| All passes after the first, and the close | 266, 424, 299 | 442, 356, 367 |

The votes were equal to those of a close without any preparation. Through `upload_timing`, with a generator changed to probe throughout and 3M records a second, the last shard was ready after 66 ms at the median of 5 epochs, and at most 132. In `sodalis benchmark`, where four more gateways overloaded the generator's cores, it took 85 to 175 ms, and 2 of 5 were late.

- The passes take a third of a core here. A host that is three times slower barely keeps up, and this traffic was not run on separate machines.
- With that generator, `sodalis benchmark` found up to 38 differences an epoch in the old version and up to 9 in the new one. The next section examines them.
- If an outbreak's probes make a /24 surge, the flood rule reads all of them at the close.
- The close of a spoofed flood still takes 33 to 50 ms of CPU time, and 63 to 175 ms in its first epoch.

## Whether the preparations change a result

**Real processes.** A changed generator shuffled all deciding records over the last 2.5 s, with its last step 5 ms before the close. It logged when each send had completed, and the records that it omitted because a step woke after the close. These are runs of `sodalis benchmark --members 5`:

| Traffic | Epochs | Records not sent by the close | Differences from the ground truth |
| --- | ---: | --- | --- |
| `typical`, 0.1M and 3M records a second | 12 and 10 | None | 0 |
| `outbreak`, 1.09M sources | 4 | None | 0 |
| The same run | 2 | 11,289 and 22,226 | 251 and 5 |
| `typical`, with a step withheld on purpose | 5 | About 1,200 each | 15 to 35 |

The last sends completed 0.9 to 9.5 ms before the close. Every difference was a source with an unsent record, once of an earlier epoch. No send crossed the close, so the likelier cause of the earlier differences is the omitted steps; those runs had no log. The outbreak had four times the usual probe rate, with all processes on nine shared cores, and all 35 sketches took the late slot.

**In one process.** `tests/detection/preparation.rs` compares random schedules of preparations with none, under the default rules: scans, floods, IPv6, the window, late counts, dense /16s near `MIN_NOISE_RECORD_COUNT` and spoofed floods. It found two defects:

- **Noise floors of the scan rule.** An update estimated noise from the changed sources alone, and a vote that preceded a floor stayed. A prepared report had up to 11% fewer or 22% more votes.
- **The time of `finish_close`.** It expired attempts on used space, which changed the attributes of 1 to 3 votes.

| Change | Outcome | Kept |
| --- | --- | --- |
| Ignore the window's noise in updates | Moved the errors: 0 and 23 seeds instead of 5 and 11 | No |
| Vote ahead only while no floor applies, and otherwise at the close | No vote has to be withdrawn | Yes |
| Measure a changed block's noise from all its rows, once it may have 16 hosts that are light or share a /24 | An outbreak's blocks are still updated by source | Yes |
| Expire the attempts before the next epoch's first record | | Yes |
| Skip the close's last `drop_noise` | 62 to 78 ms of the scan rule's wall time, against 60 to 70 | No |
| Withdraw the votes of the blocks whose floor changed | Not built: a flood changes every block | No |

Before, 226 of 1,000 seeds of 6 epochs failed. Now 6,000 pass, with a scan floor in 6,223 epochs; 20 are committed. The wrong guess was that a block without rows has no light hosts. The window can have some, which 1 seed in 3,000 showed.

The price is the close of a flood on unused space. These are the first shards of `upload_timing` on two cores at 3M records a second, in three alternating runs of three epochs. Their slot is at 150 ms.

| Median (maximum), ms | Old | New |
| --- | --- | --- |
| `spoofed-unused` | 36 (40), 55 (56), 40 (65) | 113 (122), 106 (118), 92 (112) |
| `spoofed-flood` | 21 (30), 28 (30), 20 (22) | 27 (32), 22 (47), 30 (39) |
| `outbreak` | 44 (83), 27 (97), 70 (86) | 39 (93), 80 (84), 77 (106) |

No votes are prepared for one scan window after a noisy epoch either, so an outbreak in that time is handled wholly at the close.

Two things still depend on the schedule:

- **Dropped rows.** From 2M rows of a spoofed flood, or at the memory limit, a preparation drops the rows that noise explains. A source with few records between two drops loses them. The test stays below that size.
- **Priorities.** A source keeps the weight of its last changed vote, and its ports count again in each update. That matters only beyond the sketch's capacities.
