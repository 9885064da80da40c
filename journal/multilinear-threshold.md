# Thresholds above 3 in the linear merge

**Problem.** A large consortium [needs a `min_reporters` of 4 to 6](min-reporters.md). The linear merge had a special test for 3, and
otherwise a polynomial in the power sums whose gates grew like the Fibonacci numbers. Each gate that a block does not share costs a
group 117 MB in the IPv4 root, so a threshold of 6 took 1.9 GB.

## Options

| Test | Words a root cell for 3, 4, 5 and 6 votes | Status |
| --- | --- | --- |
| A polynomial in the power sums `Σ a^e` | 1, 4, 8, 16 | Replaced, except in prepared cells |
| Peterson's determinant, factored by hand | 1, 2 | Derived for 4 only; each threshold would need its own code |
| A Pfaffian of the sums `Σ a^(2^i + 1)`, whose entries are each other's squares | 2, 3, 8, 10 | Counted |
| **A polynomial in the fractions `Σ 1/(a + i)`** | 1, 2, 3, 6 | Chosen |

The product of two such fractions is a multiple of their sum. So the polynomial has degree 1 in each sum, and needs no further sums.
Its monomials split into two pairs and a rest, and every linear combination of a pair's monomials is local. One piece of code now serves
all thresholds, and the test for 3 is deleted. The miss probability of a root cell rose from 2^-59.6 to 2^-58.7.

## Gains

`descent typical N 4241` on the IPv4 shards of `0.0.0.0/3`, a seventh of the root. Old and new ran at the same time on one core of a
loaded Zen 5 machine, once each. Every result equalled the plaintext merge. The figures are a group's, after the manifest.

| Members, threshold and root | MB | CPU-seconds |
| --- | --- | --- |
| 400, 3, bitmap | 24.5, as before | 0.37 to 0.35 |
| 800, 5, bitmap | 142 to 57 | 1.43 to 0.78 |
| 400, 3, compact | 77, as before | 1.08 to 0.88 |
| 400, 4, compact | 143 to 109 | 1.34 to 0.99 |

The bytes are due to this change alone. The new build also had the [larger window](long-round-trips.md) and two
[changes to masked rows](compact-root.md#making-it-cheaper), which explain the third row's gain.
