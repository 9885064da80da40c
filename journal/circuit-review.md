# Review of the circuits of 0.2.0

This is a model's review, not a cryptographer's. The reviewer wrote none of the code. It read the changes since 0.1.0 in `sodalis-mpc` and `sodalis-sketch`, and their use in the aggregator's `evaluation` and `store`. The adversary is one group, with any members. [A later review](leak-review.md) covers the changes since.

## Findings

| Finding | Status |
| --- | --- |
| One group could make an honest peer accept a wrong conditional opening. | Fixed |
| The miss bound of 2^-53 is for one cell and one attempt. The guarantee did not say so. | Documented |
| The row count of a full IPv4 table, over many epochs, tests for one chosen source. | [Fixed](spare-capacity.md), unless the prober forges that source |
| A member can make the groups discard their early root gates in every epoch, by uploading twice. | Not fixed. It costs only time. |

### The forged conditional opening

The next party sent a key share and a ciphertext. The previous party sent the other key share, and the hash of the plaintext under the key `κ`. The specification said that an altered key share fails the hash, and flipped bits confirmed it.

But the previous party knows `κ` and the component, and so the ciphertext. It can add `δ` to its key share, decrypt with `κ + δ` itself, and hash the outcome. Its peer then accepted two random words in place of `[5, 6]`. That opening carries every level's releases, and those of a Boolean root.

At the hosts, the victim would have had wrong findings. Above them, the honest parties would have continued with different prefixes, which the privacy of the reports assumes never happens. Message lengths would then nearly always differ, and no leak was constructed.

The next party now also sends a commitment to `κ`, which adds 32 bytes and no round. A malicious previous party must keep `κ`, and cannot change the ciphertext. A malicious next party needs a collision of the keyed hash.

No injected error finds this, because the forgery needs the cheater's keys. The question that found it was: does one party supply both an input of a check and its expected value? In the other openings and the coins it does not. In a report it does, but only about an honest prover.

A second model reviewed this fix, and found no fault. It derived that the key shares add up to `κ + ⟨ρ, c⟩`
for each recipient, that the recipient lacks the key that yields `κ`, `τ` and `ρ`, and that either sender
needs a collision of BLAKE3 to change the value. The commitment is a second test for a guess of `κ`,
beside the keyed hash, so an invalid level still takes about 2^128 guesses to open.

### Row counts and one chosen source

A prober that fills a table [counts the heavier rows](table-seeds.md#other-dependencies-between-prefixes) of that shard. A member knows the shard of a source X in every epoch, and the other sources move independently of X. So the count in X's shard is higher by one if the target reports X. With `N` heavier sources its variance is about `N/16`, and three standard errors take about `9·N/16` epochs: 560 for 1,000 sources. This is an estimate, and was not run. Fresh table seeds do not help, because all members must put X in the same shard.

## Derivations

**Fields.** `X^64 + X^4 + X^3 + X + 1` passes Rabin's irreducibility test. `Y² + X·Y + 1` is irreducible over it, because `1/X²` has the trace 1. A separate script computed both.

**Word gates.** The honest verifiers' shares fix each gate's error `e_j`. All that the prover chooses in them precedes `γ` in the transcript: its right key, its own inputs as a member, its earlier gates and this layer's. Chunks of one batch do not feed each other. Product `i` has the weight `γ^(i / block_length)`, which is that of its output. So the claim is wrong by `Σ e_j·γ^j`. The widest layer has 15 sets of 16,384 gates, so that polynomial has fewer than 2^18 roots. In a halving, the verifiers derive the linear coefficient from the claim, so a wrong claim gives a wrong quadratic, which is right at 2 challenges at most. The same holds for the masked product. The sum is below 2^-110 for each hash query.

**No release below the threshold.** `D(E)` sums over injective maps from exponents to voters, so it is empty below `k` voters, also with equal or zero locators. A check, and a block's weighted sum, are multiples of those zeros. Any shard gives one bit a cell, and a mask is one bit, so no member contributes a locator twice. The script compared the recursion with the definition for `k` from 2 to 8, with 0 to `k + 2` voters.

**Misses.** With `k` voters or more, `D` has distinct monomials of degree `d = k·(k + 1)/2`. A check misses with at most `(d + 1)/2^64`, and a block with `(d + 2)/2^64`. Up to 1,000 members:

| `min_reporters` | Root cell | Row cell |
| --- | --- | --- |
| 1, and 7 or more | Exact | Exact |
| 2 | 2^-60.8 | 2^-62.0 |
| 3 | 2^-60.0 | 2^-61.1; 2^-53.6 with 224 slots |
| 4 | 2^-59.4 | 2^-60.5 |
| 5 | 2^-58.9 | 2^-60.0 |
| 6 | Exact | 2^-59.5 |

- Grinding gains nothing. The shard ids fix every vote and removal before an honest party sends its part of the coin, and the cheater lacks one of its keys.
- The slots' locators are public earlier, but the later permutation leaves the adversary only the choice of the number of voters. The bound sums over those.
- The other holder's hash fixes each component of a coin, so the only bias is an abort. 32 attempts give 2^-48.6 for a cell, and 2^-46.2 for all levels of one IPv6 host.
- The bounds are not for a whole result. Among 2^20 sources of a linear root, some source is missed with at most 2^-40 in one attempt.

**Density.** If every equation holds, induction over the adders makes every carry right, so a witness cannot be forged. The residual's hash is keyed by the shard's id, which covers the witness. An honest residual is zero, except that a full IPv4 shard fails with 2^-50.4. A member can grind the sample: each try passes 10% of the cells with 2^-5, 11% with 2^-27.6, 11.5% with 2^-45.7 and 12.5% with 2^-94.5.

**Sweeps are slowed and named, not stopped.** The row check acts one level late, and nothing checks the votes for sources, attributes or hosts. A member that accepts being named reaches the steady /64s that two others report, under 3,465 chosen /24s, in about four epochs.

## Read without a finding

| Question | Answer |
| --- | --- |
| Is a pad or mask reused? | One counter numbers all streams of a session, also after a new `Setup`. Branches have derived keys. A repeated level takes new prepared cells. |
| Can unequal announcements cause a report on unequal inputs? | Each batch is compared in its own step, and the gates after the manifest in a further one. |
| What does a withheld epoch open? | It gets no manifest event, so only the slots' coin. The prepared cells' reports involve no input. |
| Can a deferred proof be skipped? | Every opening asserts that none is pending, and each branch verifies its parent's. |
| Can a verdict depend on a secret? | The honest parties' common component is fixed by commitments and by their own messages. |
| Can a size or a round count? | They follow from public settings, arrival times and opened values. |
| Is everything opened also published? | Yes, apart from uniform values, an invalid shard's residual and level, and the result of an epoch that then fails. |

## Experiments

| Experiment | Cases | Outcome |
| --- | ---: | --- |
| A flipped bit, two flipped bits, zeros, a replay, a drop or a repetition, in every message of descents of 10 to 260 members | 15,757 | No wrong findings and no panic |
| Random word errors that would cancel under equal or related weights, with an honest proof and consistent state | 2,700 | Both verifiers rejected each |
| Random, all-one or all-zero shards from up to all of 1 to 1,000 members, with thresholds of 1 to 9 | 87 | No abort, and the plaintext merge's findings |

In the first, 14,730 cases failed a check, 89 stalled or lost a channel, and 938 ended with the right findings. By their kinds, those changed nothing, or changed a discarded proof or key, an unused ciphertext or an announcement without effect, or repeated a last message. Two of its scenarios are now `tests/descent/tampering.rs`.

## Not checked

- There is no simulation proof of privacy, or of the composition of these parts.
- The AND proof and the wide gates of 0.1.0 were taken as specified.
- Timing and memory side channels were not measured.
- The tables' hash is not a pseudorandom function. No search was made for a table seed that helps a member match more fingerprints.
- The share files were not reviewed. The detector and the manifest are in [protocol-review.md](protocol-review.md).
- No error was injected between real processes.
