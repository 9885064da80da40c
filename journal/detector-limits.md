# Limits that showed ordinary traffic

## Problem

Wherever ordinary traffic counts towards a known limit, a prober adds its own until its listing changes, and
subtracts. The [protocol review](protocol-review.md) named four such limits, and reading the detector for the
same pattern found three more. `has_repeated_ports` no longer applied with baselines.

## Probers and changes

Each prober runs against the real detector of one member, 400 times. A line is fitted on half of the trials, and
the table has its root mean square error on the others (example `limit_probing`). The probers that fill a table
use 1/256 of the default memory and traffic.

| Secret | Limit | Before | After | Guessing | Change |
| --- | --- | --- | --- | --- | --- |
| HTTPS clients in 30 s, 0 to 450,000 | Their table. `typical` filled it, so 16 packets tested it. | 17,600 | 131,100 | 133,900 | A host's first SYN takes 30 bytes, not 120. The limit is a secret 3/8 to 1 of a larger budget. |
| Established records an epoch | They were matched in batches of 262,144, so the chance that an ACK preceded its batch's end gave the rate. | 82,000 | 446,000 | 446,000 | Matched on arrival. A fixed quarter of the unmatched ones is kept until the close. |
| Recurring clients | A collision in a filter let a host's connections count one SYN early. | 6,800 | 29,900 | 29,800 | The filter only saves a lookup. |
| Bare ACKs an epoch, 4.5M to 9M | Only the first 1.1M got rows, so a flood's listed sources gave the time of the last. | 309,000 | 1,339,000 | 1,339,000 | After an epoch above a secret limit, each source gets rows in one epoch of 13. |
| A /24's sampled SYNs | The secret factor on 4,096 noise records was keyed by the lowest flooded /24, which the prober chose. | 37 | 238 | 238 | Floors always apply with baselines. The 65,536 sources of `spoofed_floods` get additive decoys for each /24. |
| The same, 1,000 to 2,500 | A baseline rose by a quarter of itself. | 180 | 447 | 446 | It rises by a quarter of its threshold. |

The last change also removed most of what 1,000 probes learned from `activity.floods`: the error went from
13,900 to 21,300 packets a second, against 21,800 by guessing. Its price is that a destination which grows by
over 25,000 packets a second in each 300 s, for 20 minutes or more, needs an override. On four seeds, no figure
of the recall table changed.

## A constant secret limit was not enough

A reviewer defeated the first version of two changes, by reaching one limit with and without the ordinary traffic.

| Prober | First version | Now | Guessing | Change |
| --- | --- | --- | --- | --- |
| Fills the table of hosts, and counts the room that expiring clients leave | 3,200 | 136,000 | 134,000 | Two thirds of the limit are new in each epoch. |
| Sends a burst of ACKs at the start of one epoch, and at the end of another | 30,000 | 298,000 | 298,000 | Only the previous epoch's total meets the secret limit. |

The first change only raises the cost. The new part has a standard deviation of 380,000 hosts, so 40 pairs of fills
should give an error of about 70,000. A burst of 6.7M ACKs still meets a known limit within its epoch.

## What remains, and why

| Leak | Why it stays |
| --- | --- |
| A noise floor includes the ordinary clients of the forged range | Forged and real light sources have the same records. Decoys would have to raise every floor, and a baseline for each pair of range and destination is unbounded. |
| Ordinary heavy senders count in the warm-up | Without a baseline they are indistinguishable from a running flood. Ignoring them would make that flood the baseline. |
| Being above a secret limit | Memory is finite, so recall falls somewhere. The only alternative is to give every member the worst case. For bare ACKs that means listing every such flood an epoch late, and missing those of one epoch. |
| A /24 that varies by more than the noise | The width of its transition shows the variance. Noise that covered 500,000 packets a second would exceed the threshold, so such a /24 needs an override. |
| The limit on rows, and the 2M rows from which a flood's noise is dropped; only the first was measured | Its half and its quarter act too, so two measurements would give a secret factor. |

## Options set aside on paper

| Option | Why not |
| --- | --- |
| Draw a whole limit anew in each epoch | It averages out. |
| One factor for the member, or one for each set of flooded /24s | A quiet /24 calibrates the first, and many sets average out the second. Only a sum over the /24s resists both. |
| Secret factors on both limits of the used-space table | Two equations give the factor and the count. The limits differ by a constant instead. |
| A Bloom filter for first SYNs | Its false positives show its load. |
| Keep rows once a destination passes its baseline | The time of that shows the baseline. |
| Subtract a table's usual size from its limit | A slow ramp raises the usual size to its cap in about 25 minutes. |

## Wrong guesses

- **The steepest unlisted ramp shows the baseline.** A linear ramp did no better than guessing, because the
  moving average's lag dominates. Following the threshold for 20 minutes works.
- **Two /24s of one /16 cancel the factor.** A flood of one makes the whole /16 a surge, so the other always counted.
- **The 65,536 light IPv6 sources of the scan rule can be counted.** With `scan_min_destinations` = 5, no shorter
  prefix gets a vote without a reported /48, so the limit changes nothing.
- **An excess of light senders suffices for `spoofed_floods`.** It marked an outbreak as spoofed.
