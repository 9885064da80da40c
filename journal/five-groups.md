# Five groups that withstand two

**Problem.** Any two of the three or four operators can reconstruct every member's sketch. Five groups could withstand two that
collude. [`experiments/sharing`](../experiments/sharing/README.md) has a prototype, which is not in the product. No cryptographer has reviewed it.

## Options

| Design | Bits a group sends for an AND gate | Verdict |
| --- | ---: | --- |
| **Five groups, hexacode shares, one joint sumcheck** | 2 | Prototyped. A share is two bit planes, as in the product. |
| Five groups, replicated shares, a proof for each group (Boyle, Gilboa, Ishai and Nof) | 2, or 1.2 in two rounds | A group holds six components and verifies four provers: an estimated 4 to 5 times the product's CPU time. |
| Five groups, Shamir shares over GF(8) | 4 to 5 | More bytes for no gain |
| Five groups, MACs | 80 or more | Every bit carries a tag. |
| Three groups with a dishonest majority | | By calculation 450 CPU-seconds for 40 members; a group has at most 320. |

## The prototype

A member makes ten XOR components, one for every three groups, of which nine are seeds. A group adds its six into one symbol of the
hexacode, a linear code of six symbols over GF(4). One symbol is the secret, any two of the other five are uniform, and any three fix the rest.

In this code `x·y = Σ x_i·conj(y_i)`, so two local ANDs give an additive share of a product. A group masks that bit and sends it to
both neighbours on a ring. The same identity holds in GF(2^128), so each group runs the product's prover on its own shares, and there
is no separate verifier. That sumcheck is interactive, and takes 25 to 27 rounds.

## Cost

The prototype evaluates "at least 3 of n" on 14.7M cells with Boolean gates, including seed expansion and the check. The figures are for
one group, on one core of a heavily loaded Zen 5 machine, without a network.

| Members | CPU-seconds | MB sent | The engine of 0.3.0 |
| ---: | --- | ---: | --- |
| 40 | 0.66 to 1.02, median 0.78 | 143 | 0.28 s, 72 MB |
| 400 | 7.8, 9.3 | 1,464 | Uses the linear merge |
| 1,000 | 18.4, 19.5 | 3,666 | Uses the linear merge |

Every output equalled a plaintext count. The check refused all 200 runs in which one or two groups flipped a gate, and an altered
broadcast in every round. The linear merge should carry over, since GF(2^64) contains GF(4), but was not prototyped. Scaled from 0.3.0's
figures, an upload would have 11.1 MB instead of 7.4, and IPv6 would take 80 rounds instead of 20 even with a check of 10 rounds.

## Why it is not in the product

- **It costs twice the bytes and about three times the CPU time.** Its 60 further rounds add 0.6 s at round trips of 20 ms, and 4.5 s at 150 ms.
- **Every result needs all five groups.** Four groups were added so that one can be down. Keeping that with five would need a sixth operator.
- **Two operators that are also members would still learn much.** At `min_reporters = 3`, their false votes expose every steady, unreleased
  IPv4 /24, without its reporter. A threshold of 4 costs 40 members 34% of the sources.
- **It is a second engine,** of an estimated 10,000 lines with the quorums and tests, because a joint sumcheck would add the same rounds to three groups.
  The first engine has not been reviewed by a cryptographer yet.

It is worth building once five operators exist. Until then, every quorum derives from `quorum.rs`, which keeps that possible.
