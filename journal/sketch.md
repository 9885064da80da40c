# The sketch and its descent

## Problem

Merge 40 to 400 members' sets of up to a million prefixes, open only those with 3 votes, and get every answer right. An upload must be under 7.5 MB and independent of the traffic. Groups are 10 ms apart and machines move 90 MB/s, so rounds and bytes count more than cycles.

Times below come from an overloaded 32-core virtual machine. The same binary varied by a factor of two between runs, so only large differences in time mean anything. Bytes and rounds are deterministic.

## Why not a hashed sketch

`experiments/sketch`, program `hashed`: 2^20 additive 8-byte counters in 4 rows, one vote per member and cell, three explicit shares, 40 members.

| Traffic | /24s a member, mean | True sources | False sources, count-min | Missed, with key sums | Prefixes below the threshold that key sums expose |
| --- | ---: | ---: | ---: | ---: | ---: |
| Generator, typical | 4,565 | 7,185 | 170 | 167 | 119,930 of 122,844 |
| Descent benchmark, typical | 26,011 | 3,697 | 4,226,590 | 3,352 | 88,533 of 979,841 |
| Generator, outbreak | 994,485 | 1,107,185 | 12,807,430 | 1,067,430 | 4,581 of 122,844 |

Count-min missed nothing. The key-sum columns count the prefixes that have, or lack, a cell to themselves.

It uploads 1,006 MB an epoch against our 279 MB; with seeded shares it would be a third of that. It is cheap to compute: 29 to 90 ms a member, 63 to 146 ms to sum at a group, and 0.1 to 1 s to test every /24. But it is wrong at every size that we tried, it has no hosts or IPv6, it opens cells with one vote, and nothing stops a member from adding 3 to a counter. One bit for each /24 is 1.8 MB and has no collisions, so we index directly.

## Rows

Detail lives in ribbon tables. With 4,096 keys and 1,000 trials, the prototype lost a row in 0 tables with 128-bit ribbons and 6% spare slots, in 33 with 64-bit ribbons, and in 29 with binary fuse tables and 31% spare slots.

- **Wrong guess: one hash can do two jobs.** Ties in weight were broken by the same hash that selects a key's slots. An outbreak has many ties, so the winners all had low hashes and crowded one end of the table: 19,027 of 65,536 rows were stored. Tests with few ties passed. The rank now uses the hash's other half.
- **Wrong guess: shortest IPv6 prefixes first.** 4,096 scattered /24s fill the table with /24 and /32 rows, and the member then reports no IPv6 source, however heavy. A scaled-down test (300 sources, 32 rows) released 0 sources. Each level now leaves a share of the table to the lower ones if they need it (3:3:3:1:1). The price: 2,730 unrelated sources used to fit, without detail; now about 2,230 do, a third of them with detail.
- **Vote cap.** The starting design allowed 2^20/shards + 256 votes a shard. For 2^20 scattered prefixes that margin is one standard deviation, so some shards would overflow. The cap is a thirteenth of the cells, which is 20 deviations.
- **Levels are filled in the circuit.** A member can vote for a level without the lower ones. The opened bits would then have gaps that the published level does not show. Each bit is ORed into the lower ones before it is opened.

## One descent

The descent is generic over the engine's backend, so the plaintext merge runs the same circuits and lives in `sodalis-mpc`. The independent check is an oracle on sets of prefixes. Another test rebuilds reports from a result alone, and requires the same circuit sizes and opened bits. We removed seven safeguards in turn (presence mask, vote mask, level filling, exclusion of dense members, absent keys, clearing a vote without a row, heaviest-first order), and each removal failed a test.

## Rounds

At 40 members a level takes 1 round to mask (2 for sources), 6 to count, 1 to verify and 1 to open. IPv6 has the most levels and sets the latency.

| Change | IPv4 rounds | IPv6 rounds |
| --- | ---: | ---: |
| First version: root in the rounds of the density check; bands, attributes and children together | 38 | 66 |
| No presence bit for the IPv6 root (1 round), and 256 density samples there (4 rounds) | 38 | 61 |
| Level filling moved into the next level's rounds | 34 | 57 |

The smaller sample is also stricter: a root that is one-eighth full passes 16 of 256 with probability 0.0003, and 512 of 4,096 about half the time. Without a released IPv6 prefix, the shard takes 11 rounds.

**Fewer IPv6 levels** (calculated, not built). Steps of 12 bits from /24 to /48 save one level, 9 rounds. They need rows of 512 bytes, and the 263 KB left in the upload budget hold about 380 of them. A root of /32s would be 64 MB. We kept the levels.

## Bytes

Each row changes one setting of the descent benchmark, seed 2, 40 members.

| Setting | Traffic | Upload | Sent a group, IPv4 | Sources with hosts |
| --- | --- | ---: | ---: | ---: |
| Defaults | typical | 6.97 MB | 78.9 MB | 2,928 |
| `ipv4_row_capacity` 32,768 | typical | 6.14 MB | 78.9 MB | 2,865 |
| `ipv4_row_capacity` 16,384 | typical | 5.74 MB | 78.9 MB | 2,654 |
| `ipv6_row_capacity` 2,048 | typical | 6.44 MB | 78.9 MB | 2,928 |
| Defaults | outbreak | 6.97 MB | 372.9 MB | 262,254 |
| `ipv4_row_capacity` 32,768 | outbreak | 6.14 MB | 232.9 MB | 132,263 |
| `max_expanded_prefixes` 65,536 | outbreak | 6.97 MB | 182.3 MB | 65,649 |

Halving the IPv4 rows saves 12% of the upload and already loses hosts in ordinary traffic. A quarter of the IPv6 rows saves 8% and lost nothing here, but guarantees only about 550 sources. We kept the defaults.

The roots are 86 of the 93 MB that a typical epoch sends. The IPv6 root alone is 10.6 MB through one node, and ten times that at 400 members, where the engine's window stretches IPv6 to 133 rounds and IPv4 to 57. With 8 IPv6 and 64 IPv4 shards they take 73 and 40.

## Cycles

Three runs each, old and new alternately or side by side, median member.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Equations of odd weight, so that a table of ones means "all present" and needs no solving (typical build) | 37, 39, 45 ms | 24, 26, 27 ms | Yes |
| Merge repeated votes through a bitmap instead of a sort (outbreak build) | 203, 289, 322 ms | 191, 192, 198 ms | Yes |
| Bucket vote positions, and fetch the votes shard by shard | 191, 192, 198 ms | 215, 310, 326 ms | No: cache misses |
| 16-byte instead of 40-byte candidates, attributes in a second pass | 105, 113, 114 ms | 116, 121, 137 ms | No: the pass costs more |
| 24-byte candidates | 134, 210, 228 ms | 128, 163, 174 ms | Yes, within the noise |
| Twice the spare presence slots | 129, 176, 195 ms | 130, 139, 184 ms | No |
| A four times larger map of parent rows | 129, 176, 195 ms | 141, 217, 225 ms | No |
| Merge a million sources with a heap instead of a stable sort | 144, 168, 196 ms | 161, 180, 226 ms | No |
| Merge them by sorting integer keys | 173, 222, 231 ms | 125, 157, 201 ms | Yes |

The fastest build of a million /24s, with their /28s and /32s, took 101 ms, and 89 ms with mimalloc; sharing takes 2 to 3 ms. Under similar load the prototype took 136 ms for a million /24s. Hash-map probes for parent rows and presence insertions take the most time.

Table reads interleave up to 32 members' slots into 64-byte lanes, and expand a seed only where it is read. They were not compared with a simpler version.

## The outbreak's bytes

`descent outbreak 40`, IPv4 shards, per group. [Verification](verification.md#wide-gates) has the rounds, which replace those in the section above.

| Change | Sent, seed 7 |
| --- | ---: |
| Before, with wide gates | 380.0 MB |
| Services and vectors only for sources whose kind is released, in the rounds of the next level; each row's mask computed once; attribute rows read once | 307.7 MB |
| One wide gate at the end of each large circuit | 319.7 MB |

Wide gates in the level filling then added about 6 MB. By gate count, the skipped vectors are 41 MB of the first gain and the masks most of the rest. On an idle Zen 3 machine, alternately, these changes with the engine's took the CPU time from 5.41, 5.61 and 5.69 s to 4.08, 4.08 and 4.11 s, on seed 4241. For `typical 40`, IPv4 went from 0.95, 0.92 and 0.91 s to 0.75, 0.84 and 0.85 s.

**Wrong guess: table reads are limited by instructions.** They were a third of the outbreak's evaluation, and were compiled without AVX2 or POPCNT. Enabling both changed nothing that we could measure under load; the profile points at cache misses. Expanding seeds only at the released root cells was not timed by itself.

**The IPv6 root** is 10.6 of that shard's 13.8 MB. In the benchmark's model, the shard takes 743, 465 and 420 ms as 1, 4 and 8 shards. The model gives each shard its own link, and on separate machines 8 shards showed no gain, so the default stays 1. Not built:

- A root of /16s removes those bytes for six more rounds. But it publishes another level, and a cheap density check would allow only about 170 votes, which a spoofed flood could fill.
- A root of only the allocated /12s is 16 times smaller and adds no round, but drops sources in space that is allocated later.
