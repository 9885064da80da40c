# The threshold for many members

**Problem.** Three votes mean less among 2,000 members than among 40. A source that each member mistakes for a scanner with a small
probability reaches three votes about as often as the cube of the number of members.

## Measurement

    cargo run --release -p sodalis-detect --example false_listings

Each member has a real detector with the default rules, and unsampled unused space. There are 500 sources of each kind, and a source counts
if it is listed at least once in 30 minutes. Both kinds of innocent source are assumptions, not measurements of the Internet, and the figures depend
strongly on them. The first is that of [the detection thresholds](detection-thresholds.md); sampling would remove nearly all its votes.

Innocent hosts that send one stray packet to every member in 10 minutes, by `min_reporters`:

| Members | 3 | 4 | 5 | 6 | 7 | 8 |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 40, 100 and 200 | **0** | 0 | 0 | 0 | 0 | 0 |
| 400 | 15 | **1** | 0 | 0 | 0 | 0 |
| 1,000 | 188 | 20 | **3** | 0 | 0 | 0 |
| 2,000 | 461 | 166 | 26 | **3** | 0 | 0 |

Innocent hosts that one member in 1,000 takes for a scanner in every epoch:

| Members | 3 | 4 | 5 | 6 | 7 | 8 |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 40 and 100 | **0** | 0 | 0 | 0 | 0 | 0 |
| 200 | **2** | 0 | 0 | 0 | 0 | 0 |
| 400 | 4 | **0** | 0 | 0 | 0 | 0 |
| 1,000 | 42 | 7 | **2** | 0 | 0 | 0 |
| 2,000 | 180 | 77 | 23 | **10** | 4 | 0 |

Scanners that are listed, of two kinds. The first sends 300 packets a second to all of IPv4, and the second reaches one member in 20:

| Members | 3 | 4 | 5 | 6 | 8 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 40 | 415, 167 | 100, 69 | 10, 25 | 2, 7 | 0, 2 |
| 100 | 500, 446 | 490, 386 | 329, 287 | 106, 170 | 6, 53 |
| 200 | 500, 497 | 500, 495 | 500, 485 | 494, 467 | 215, 402 |
| 400 and more | All | All | All | All | All |

## Choice

`consortium propose` recommends the lowest threshold that lists at most 2% of either kind of innocent source, which is bold above.
Beyond 2,000 members it recommends 7, which is not measured.

| Option | Why not |
| --- | --- |
| The threshold that lists none: 5 at 400 members, and 8 at 2,000 | A source that attacks fewer members than the threshold is never listed, and a flood has few victims. A threshold of 8 also takes [28 words a root cell](multilinear-threshold.md), against 6. |
| 5 for 2,000 members, which was the first guess | It lists 5% of both kinds. |
| A threshold that follows the number of members by itself | Admitting one member would change which sources are released, without a setting that the operators signed. |
| Keep 3, and let each member filter by `min_members` | The innocent sources would still be published to every member. |
