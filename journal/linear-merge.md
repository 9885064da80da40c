# A merge whose traffic does not grow with the members

## The problem

The Boolean circuit sends a bit for each member and cell. At 400 members, a group sent 929 MB an
epoch, which takes 1.3 s on eight links of 0.7 Gbit/s. The IPv6 shard took 90 rounds.

All figures are from `examples/descent`, per group, on a shared Zen 5 machine whose load average
varied from 12 to 35. Bytes and rounds are exact. CPU times of equal runs differed by up to 50%.

## Options

| Design | Bits a root cell | Products to prove | Miss probability | Status |
| --- | ---: | --- | --- | --- |
| Boolean circuit | `n - 1` | `n - 1` bits | 0 | Kept for small consortia |
| Newton's identities in GF(2^8), three repetitions | 119 | 21 bytes, 47 bits | 2^-41.8, up to 1,017 members | Counted on shares; no proof was built |
| One polynomial in GF(2^64) | 256 | 4 words | 2^-61 | Used for the cells of released blocks |
| The same, blocks of 32 cells first | 70 | 3 words | 2^-60 | Chosen |

The plan was GF(2^8). Working out its proof changed that:

- Byte gates need a weight for each sum, so the prover's trick of adding products in GF(2^8) is gone.
  A direct sumcheck has 9 entries a cell, against 3.
- GF(2^64) needs only carry-less multiplication, which every AVX2 machine has. Its quadratic
  extension contains the words without a conversion.
- The miss bound is one application of the Schwartz-Zippel lemma, for any threshold and member count.
  Bytes need an exact weight enumeration, and were only sampled for thresholds above 3.
- A [prepared cell](prepared-levels.md) takes 448 bits and 11 products, against 1,008 and 354.

The recursion for `D(E)` gives every threshold from one piece of code. A hand-written formula for 4
would need 5 gates instead of 6; it was not worth a second path.

## Gains, at 400 members

| Change | Sent, MB | IPv6 rounds | Modelled time after the manifest |
| --- | ---: | ---: | ---: |
| Boolean circuits, with early root gates and the small IPv6 root | 873 | 59 | 1.07 s, after 1.1 s of early gates |
| Linear root and rows | 218 | 43 | 1.06 s |
| Prepared cells with padded sums | 253 | 33 | 1.01 s |
| Tables of subset sums for masked rows, together with faster table look-ups, under less load | 254 | 33 | 0.78 s |

The CPU time did not fall: 4.4 s with Boolean circuits, and 4.6 s with the linear merge in the same
series of runs. A profile of the third row, 3.8 s in all, had 0.6 s of table look-ups, 0.6 s of AES,
0.6 s of copying and zeroizing, 0.4 s in the word prover, 0.3 s of local products and 0.15 s of power
sums. What the linear merge saves is link time, and the TLS for 620 MB.

## The break-even

The time is that of the bytes before the manifest on eight links, plus the modelled time after it.

| Members | Boolean root | Linear root |
| ---: | --- | --- |
| 64 | 172 MB, 0.62 s, 1.2 CPU-s | 188 MB, 0.65 s, 2.3 CPU-s |
| 96 | 239 MB, 0.76 s, 1.9 CPU-s | 195 MB, 0.68 s, 1.8 CPU-s |
| 160 | 385 MB, 1.03 s, 3.0 CPU-s | 224 MB, 0.64 s, 3.7 CPU-s |

| Members | Padded votes for rows | Padded sums |
| ---: | --- | --- |
| 160 | 224 MB, 22 rounds for IPv6, in 0.50 s | 234 MB, 32 rounds, 0.68 s |
| 224 | 246 MB, 22 rounds, 0.59 s | 241 MB, 32 rounds, 0.68 s |

So roots switch at 96 members. Rows switch at 225, where the bytes are equal. With typical traffic,
padded votes are still 0.09 s faster there; the crossing in time was not measured.

## Wrong guesses and faults

- **A small root should not be linear.** Its blocks, and then their cells, take ten rounds after the
  manifest, while Boolean gates overlap the uploads. The limit first applied to a shard's cells. That
  would have turned the linear merge off for anyone who configures 128 shards.
- **Proofs were left unverified.** To save a round, the gates that compute the next level's masks
  defer their reports to the next evaluation. If the descent branched next, each branch started
  with no reports, and nobody checked those gates. All tests passed, since they altered messages of
  single operations only. Reading the code for the specification found it. A test now alters every
  proof's challenges in whole descents.
- **Two tests were missing.** Of 13 deliberate faults, such as a constant multiplier, a reused pad or
  an early coin, equal keys for both branches passed every test. Nothing tested the slots'
  permutation either. Both have a test now.

## Modelled latency

[The manual](../docs/internals/sketch.md#cost) has the command and the machine.

| Scenario | MB sent before and after the manifest | CPU-seconds | Rounds, IPv4 and IPv6 | Modelled seconds, IPv4 and IPv6 |
| --- | --- | --- | --- | --- |
| `typical 40` | 105, 17 | 0.5 to 0.6 | 12, 20 | 0.15, 0.30 |
| `typical 120` | 37, 166 | 1.7 to 1.8 | 42, 22 | 0.62, 0.46 |
| `typical 400` | 65, 191 | 3.2 to 4.4 | 37, 35 | 0.64, 0.79 |
| `typical 1000` | 170, 211 | 8.4 to 8.9 | 33, 35 | 0.54, 1.53 |
| `outbreak 40` | 105, 302 | 3.5 | 46, 20 | 1.01, 0.31 |
| `outbreak 400` | 65, 2,273 | 54 | 106, 33 | 5.01, 0.91 |

The modelled time is that of the slowest shard after the manifest, with its measured computation on one core. A round takes 10.5 ms. A group has 8 nodes of 0.7 Gbit/s, or 16 above 400 members. A node's IPv4 shards share its link equally. The IPv6 shard has a link to itself, so it is slower where it competes with them.
