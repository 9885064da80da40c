# Table seeds

## Problem

Table hashes followed from `layout_key` and the epoch. A prober who knew the key chose about 75 of its own prefixes whose ribbon equations add up to that of a source X. If the target also reported X, the lightest row was dropped, and the result showed it.

## Options

| Option | Outcome |
| --- | --- |
| Retry with another seed when an insertion fails | Not built. The seed and the build time would depend on the votes. |
| One fresh seed for each submission | Not built. A filler shard, which is made before the close, would need the same seed. |
| One fresh seed for each shard | Chosen. In 100 trials for each family, the prober is right 100 times with a reused seed and 50 times with a fresh one. |

## What it costs

With common seeds, a group interleaved up to 32 members' tables and read them with one equation. Now each member has its own equations. CPU-seconds of one party's look-ups in `outbreak 40`, from one profile each on a shared Zen 5:

| Look-up | CPU-seconds |
| --- | ---: |
| Masks from a table of 256 entries | About 1.4 |
| The same source after its caller changed: LLVM vectorized across the steps, with gathers | About 5 |
| A serial dependency between the steps, which gave scalar code for 16-bit slots | 1.9 |
| One flat loop of 128 slots with a bit test, for both components (chosen) | 1.6 |

The wrong guess was that the table version would stay vectorized. The flat loop is no faster, and its conditional loads took 3.5 CPU-seconds in `typical 400` with AVX2. With the masks computed in a loop of their own, `typical 100` takes 2.7 CPU-seconds in all with AVX2 and 2.1 with AVX-512, and no kernel takes more than 0.2. Hashing a level's prefixes once instead of once for each member saved another 0.5.

Building shard by shard first copied all 3 million votes of an outbreak into partitions. Ranking the roots first, and dropping the lower votes of /24s that cannot get a row, took the fastest build from 162 to 103 ms under load. That only restored the earlier speed: 147, 90 and 95 ms, against 140, 96 and 98 for 0.1.0 in alternating runs.

## Other dependencies between prefixes

| Where | Finding |
| --- | --- |
| Presence table | The same attack works once a table is full. It uses the fresh seed too. |
| Tie-break hash and shard rotation | They matter only in a full table. Ties have since become secret, and the rotation fixed. |
| Row capacity | A prober that fills a table counts the heavier rows: of 4,096 probing /48s, 4,087, 3,986 and 3,085 kept a row beside 0, 100 and 1,000 other sources. See [spare capacity](spare-capacity.md). |
| Vote capacities of the roots and ports | The same kind, with more probes. |
