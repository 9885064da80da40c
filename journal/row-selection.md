# Which sources get a row in a large botnet

## Problem

A member has 65,536 rows for IPv4 /24s, and a host is released only if three members keep its row in the same epoch. Each member kept its own heaviest sources, with ties in a secret order. So more bots gave fewer hosts: 63,000 of 150,000 in an epoch, and 20,000 of 600,000.

## Options

    cargo test -p sodalis-sketch botnets -- --nocapture

Three members each see the same 62,500 hosts in one shard, which is a sixteenth of a botnet of 1M. Each counts a weight of its own for a host. The figures are the hosts that all three have named together at least once.

| Selection | After 1 epoch | After 10 | After 30 |
| --- | ---: | ---: | ---: |
| By weight, and then in a secret order | 0.0% | 0.1% | 0.3% |
| By weight, and then in a shared order | 0.6% | 5.9% | 16% |
| An eighth by weight; the others in a shared order that is random in each epoch | 6.7% | 50% | 88% |
| **An eighth by weight; the others on a shared ring, whose start moves by the golden ratio** | 6.7% | 66% | 100%, from epoch 21 |

Sharing the ties alone does little, because members disagree about the weights. A random order names hosts again by chance. A fixed step would need the size of the botnet, which members do not agree on either; the multiples of the golden ratio cover the ring evenly at any size. Botnets with 4 or 16 /28s in each /24 give the same figures, and 40,000 IPv6 /48s take 13 epochs.

## New bots

A bot waits 7.6 epochs on average for its turn. If 1% of the bots change in each epoch, about 7% of the current ones are therefore unlisted at any time, by calculation. A perfect round robin would hardly be better.

The members need a shared notion of "new", and the ledger has one: a /24 is released at once, even without a row. So the /24s that the latest result has without a row, and the one before it lacks, precede the ring. With that, 99.0% of the current hosts are named at 1% churn. They take at most a quarter of the /24 rows of each shard. The first version had one limit for all shards, so new sources in one shard could take all its rows. A member's own history was no option: the order would then show a prober whether the member had seen a source before.

A gateway computes that set before the close, and never waits for it. A member that lacks the latest result uses the ring alone.

## New sources with many children

That limit counted /24s, and not their /28s. With 1,024 new /24s of four /28s each in every epoch of a shard, the ring got almost no /28 row: 3,893 of 20,000 other hosts were named in 20 epochs.

| Option | Outcome |
| --- | --- |
| Cut the new sources' /28s at a quarter of the rows, or at a number for each source | Not built. A prober with new sources of its own would read from the cut whether the member has a /28 in a chosen source. |
| Interleave the new sources with the ring | Not built. By calculation, the ring keeps 16% of the IPv4 rows and 1% of the IPv6 rows. |
| Give priority only in every second epoch | Built. It depends on no secret, but names 97.4% of the hosts at 1% churn, instead of 99.0%. |
| **Give no priority in a shard and epoch in which the new sources exceed a secret, fresh limit** | Chosen. Ordinary churn is below the limit, and is unchanged. |

The limit is uniform between a quarter and a half of a level's rows. A prober sees only whether it was exceeded. By calculation, one /28 changes that probability by 1 in 1,024 in the default layout, and a source is new for one epoch, so the readings cannot be averaged. Between the two bounds, members disagree, so the new sources wait for their turn and the ring keeps at least half of the rows that are not heavy.

## What the order shows a prober

The [earlier design](spare-capacity.md) kept ties secret, because a prober that knows the order can read a member's count just before and just after one source. Three things now take the place of that secret:

- Only 256 buckets are public. The order within a bucket is still secret and fresh.
- The spare rows follow the fraction of the ring that precedes the cut, as they followed the fraction of a weight class.
- Each point of the ring has secret noise that drifts slowly, so it does not average out. A random walk of secret variance hides the unevenness of the member's own sources, which would show their number.

The boundary between heavy and other classes is a limit of its own, with its own noise.

    cargo test --release -p sodalis-sketch measure -- --ignored --nocapture

The probers now choose the buckets of their probes. The table has their errors for IPv4 and IPv6, where guessing has 173 and 72.

| Prober | Secret order | Shared order |
| --- | ---: | ---: |
| Fills the rows, in any of the earlier ways | 173, 72 | 173, 72 |
| Fills the table of hosts | | 172, 72 |
| The mean of 8,640 readings | 171, 72 | 171, 72 |
| The unevenness of 8,640 readings around the ring | | 173, 69 |
| A change of the count, from one reading before and after | 62, 23 | 58, 22 |
| One pair of readings, of which one forges the member's sources | 56, 22 | 53, 21 |
| Overflowing since the member's first epoch | 10, 4 | 14, 5 |
| Right guesses of a chosen source, from both ends of its bucket, after 560 epochs | | 52%, 55% |
| The same after 8,640 epochs | | 54%, 52% |

The standard errors of the last two rows are 1.6 and 3.5 points. The earlier probers of a chosen source reached 49% to 54%. So this prober has an advantage of a few points, which a day of readings does not raise. Without the noise on the ring, it guessed 61% and 81% of the IPv4 sources, and the unevenness gave an error of 129. Two of the known leaks are about 5% more precise. The likely cause is that the noise for a cut inside a weight class no longer applies to rows; the earlier prober could have avoided that noise too, by placing its cut at the end of a class.

## Costs

- Beyond the heaviest eighth, a heavy source can lack its hosts in an epoch although lighter ones have theirs. It keeps its vote, and its blocklist entry outlasts the wait. An IPv6 source under a /24, /32 or /40 without a row loses its vote in that epoch.
- A weight class is heavy as a whole or not at all, so very many sources of one weight all rotate.
- Votes are still cut by weight, with secret ties. Beyond 1.1M /24s, members therefore disagree again.
