# A root with two products, and the outbreak's overlap

**Problem.** On separate machines, 400 members took 21 CPU-seconds a group. An outbreak's median shard took 1.2 to
1.5 s after the manifest, while its node's cores were 80% idle. This follows [the circuits' speed](circuit-speed.md).

The figures are for one group, from `examples/descent` on a shared Zen 5 machine. Bytes and rounds are exact. Equal runs
differed by up to 40% in CPU time, so old and new ran at the same time on one core. No change was timed by itself on separate machines.

## Result

| Scenario | CPU-seconds at `3adfed6` | Afterwards | MB after the manifest | Modelled ms, old | New |
| --- | --- | --- | --- | --- | --- |
| `typical 120` | 1.65, 1.51 | 1.34, 1.20 | 159, as before | 552, 543 | 548, 539 |
| `typical 400` | 2.55, 2.60, 2.60 | 2.31, 2.43, 2.42 | 188, as before | 659, 652, 657 | 651, 646, 649 |
| `outbreak 40` | 2.47, 2.62, 2.93 | 2.33, 2.52, 2.75 | 281 to 264 | 767, 766, 779 | 707, 719, 724 |

In runs one after the other, the new code was slower in one of three at 400 members, 2.84 against 2.69.

With real processes, 200 members and 3 groups of 3 on five overloaded cores, a group took 6.25, 6.31 and 6.96
CPU-seconds at `3adfed6`, and 5.61, 5.72 and 6.28 afterwards. Those runs alternated, and the newer commit has
other changes too. The compute threads had 2.9 to 3.2 and 2.5 to 2.7 of that. More than half is outside the circuits,
in a flat profile of calls and wake-ups, and **400 members still took 12.9 CPU-seconds on separate machines, against a target of 8**.

## Each change

| Change | Scenario | Gain |
| --- | --- | --- |
| A root's cells take two products instead of three, and density samples are selected in runs of eight rows | `typical 160` | 1.78 to 1.51 and 1.68 to 1.47 CPU-seconds |
| A branch sends at once. Its messages used to wait until both branches had computed their step. | `outbreak 40` | With the next row, about 40 ms of modelled time |
| Measures are opened as ranges without padding, and share one goal | The same | 281 to 269 MB |
| So are services and vectors | The same | 269 to 264 MB |
| Many keys are looked up in a transposed table | The same | A third of the integer look-ups' time, in one profile each |
| The ranking reads only the packet levels, and fields are packed in vectors | The same | None established; the added ranges use up the packing's gain |
| A linear root checks densities in four batches | 200 members | Not separated |
| New buffers come zeroed from the allocator | `typical 40` | 2% to 6%, in two pairs |

**The two products.** A test for three votes is cubic, so it needs two layers. The sum over distinct voters of
`a·b·c` has three correction terms. Squares are free, and the second layer's factor absorbs any multiple of `Σ a`.
Choosing the functions of the locator so that the other two terms are of those kinds gives
`T = R·(S³ + L) + S²`, with `S = Σ a`, `L = Σ (a + a² + a³)` and `R = Σ a/(1 + a)`. Two earlier choices met the conditions with a test that is
zero for every even count. Prepared cells and rows keep the old polynomial, since they have far fewer products.

## The IPv6 shard stays one

It already has a node to itself from 8 nodes on, and that node's four cores: after the manifest of 400 members, it
computes for 0.1 s and waits for 31 rounds. Its bytes before the manifest remain.

| Split | Why not |
| --- | --- |
| By /24, with the same rows in all | A busy /24 has fewer rows. |
| By /24, with today's rows in each shard | The upload grows by 1 MB for each shard, and may grow by 0.1. |
| By source, each shard descending through its own sources' ancestors | It opens which shard of a prefix has three members, which the result does not show. |
| By source, with all ancestors in every shard | Three of a host's five rows are ancestors, so each shard keeps four fifths of the bytes. |
| By member, or by the bits of a row | A group's nodes would exchange secret shares at every level. |

## What failed

| Tried | Outcome |
| --- | --- |
| A thread's pool of zeroized buffers | 0 to 6%, like the allocator's zeroing, which needs no code |
| One mask register for both components of a look-up | 10% to 25% faster in a loop, and 1.5 times slower in the product |

## Counted, not built

- A word prover that keeps its first round in GF(2^64) saves a sixth of that round's multiplications, or 2% in all.
- Row checks as word gates would share their round, and save IPv6 4 rounds of 31 with 400 members.
- An outbreak's bytes are at 79 to 84 bits for each of about 76 cells of an expanded source. A syndrome of the masked
  votes is no shorter than 40 members' votes, at a miss probability of 2^-40.

[Later changes](multilinear-threshold.md) replaced `T` with a polynomial for any threshold, and split the IPv6 shard in [the large layout](compact-root.md#the-ipv6-shards).
