# The circuits' CPU time and rounds

## Problem

On separate machines, circuits took two thirds of the CPU time at 400 members, and an outbreak's median
shard ended 1.4 s after the manifest.

All figures are for one group, from `examples/descent` on one core of a shared Zen 5 machine, with frame pointers.
Bytes and rounds are exact. Equal runs differed by up to 40% in CPU time. Nothing here was run on separate machines.

## Result

Old and new alternated on one core, with seeds 4241 to 4243. The modelled time is that of the slowest shard.

| Scenario | CPU-seconds, old | New | Rounds, IPv4 | MB after the manifest | Modelled ms, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| `typical 40` | 0.72, 0.68, 0.58 | 0.59, 0.54, 0.52 | 12, as before | 17 to 15 | 303, 299, 302 | 286, 285, 286 |
| `typical 400` | 4.26, 3.69, 3.87 | 2.61, 2.69, 2.57 | 37 to 29 | 190 to 188 | 879, 883, 869 | 666, 697, 655 |
| `outbreak 40` | 3.69, 3.88, 3.33 | 2.70, 3.02, 2.61 | 46 to 34 | 302 to 281 | 993, 1009, 978 | 779, 796, 790 |

## Each change

A CPU time is that of the changed functions in one profile before and one after, so it is approximate.

| Change | Scenario | Gain |
| --- | --- | --- |
| The `aes` crate's VAES code expands the seeds | `typical 400` | 0.6 to 0.2 s |
| Look-ups derive equations in vectors, and use their coefficients as AVX-512 masks | `outbreak 40` | 1.24 to 0.58 s |
| The same | `typical 400` | 0.33 to 0.19 s |
| Masked rows reuse the root's power sums, instead of tables of subset sums | `typical 400` | About 0.3 to 0.1 s |
| Bits are repeated by shifts and masks | `outbreak 40` | 0.17 to 0.05 s |
| Presence bits are applied once for each source, not for each cell | `typical 40` | 1.6 MB |
| Kinds and bands run beside the hosts, and the known lowest packet level is skipped | `outbreak 40` | 12 rounds, 21 MB |
| Root chunks of 16,384 cells instead of 8,192 | `typical 120` | 9 rounds; the chunks in flight take twice the memory |
| The same, and the bands in a branch of their own | `typical 400` | 8 rounds for IPv4, 2 for IPv6 |
| Word gates have fewer temporary buffers | `typical 400` | Not separated |

**Threads.** Each parallel step started its threads anew. They are now kept, but Rayon's idle threads yield many
times before they sleep, and a group's context switches rose from 1,700 to 6,000 an epoch. Four concurrent
evaluations on four cores took 24.3 and 21.7 CPU-seconds with one thread each, and 25.2 and 25.1 with four. So a
node now divides its cores among its shards, prepares cells on one thread, and splits only look-ups of about a
millisecond. The context switches were not counted again. With four threads, the IPv6 shard of 400 members
computes for 0.1 s after the manifest, so it stays one shard.

## Roofline at 400 members

| Work | Count | Seconds at 4 GHz | Measured |
| --- | --- | ---: | ---: |
| Word gates and their proofs | 60M products, 32 multiplications each, 2 a cycle | 0.24 | 0.8 |
| Power sums | 550M affine maps, 2 a cycle | 0.07 | 0.2 |
| Expanding seeds | About 4 GB, at 33 GB/s | 0.12 | 0.2 |
| Hashing messages | 0.5 GB | 0.08 | 0.09 |

The rest is look-ups, density checks, and copying and zeroizing about 300 bytes for each root cell.

## What failed

| Tried | Outcome |
| --- | --- |
| The `aes` crate with the default codegen units | 8 GB/s, no faster than before: `array::map` is not inlined into its vector code. With one unit, 33 GB/s. |
| Enabling AVX-512DQ and VL for all kernels | The votes' transposition was vectorized with gathers, and took 0.22 s instead of 0.03. It now loops over whole rows. |
| Portable look-ups of one component at a time | An outbreak on the AVX2 kernel took 5.9 s instead of 4.6. With an AVX2 kernel for look-ups, 4.0 against 5.3. |
| Applying the presence bits of a few sources before their branches | Both branches then sent the same report, whose repeated bytes failed the privacy test. Each branch now applies them. |
| Building the word prover's rows without zeroing them first | Slower: each row was copied through the stack |
| Twice the window of AND gates | No round less, also at 230 MB/s. An outbreak's rounds are the depth of its steps. |
| Twice the prepared cells, for 6,400 sources | No round less: the attributes take longer than the hosts |
| A merge that copies the sources' bytes without decoding them | 46 ms instead of 63 on one thread, for 1M sources. Not kept, and [the leader still merges](streamed-epoch.md#the-leader-still-merges). |
| Density samples without a copy of the root | 0.05 s of 2.6 at 400 members. Not kept. |

## Counted, not built

- **Power sums before the manifest** need a coin for each batch of members, and 22 MB of state a shard that each
  batch rewrites. They would move 0.5 s into the uploads, which already fill the cores.
- **An outbreak's sources without rows** cost little: all presence bits, row counts and bands take about 17 MB. The bytes are for
  the 262,144 expanded sources: about 80 cells each, at 84 bits.
- **A word prover with a first round in GF(2^64)** saves 15 to 25% of its multiplications, about 0.05 s.
