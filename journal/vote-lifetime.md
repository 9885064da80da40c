# The default vote lifetime

## Problem

A source that visits members in turn is found only if a vote outlasts its records. The default must be the longest
lifetime at which an absent member's sources can be attributed no better than at 0 s. Against
[one simple reader](scan-targets.md#vote-lifetime), repeating a random half of the votes seemed to allow 600 s.

## Method

The example `vote_lifetime` models the votes of 40 members of different size, for 40,000 sources and 8 hours.
*Steady* scanners have Poisson counts at 5% to 25% of the members. With *churn* they pause for 5 to 60 minutes.
*Sequential* ones spend 30 s on each of their members, every 10 to 60 minutes. The *mixed* population is a quarter
sequential, and half of the rest has churn. The rates are assumptions.

The reader sees each source's count band in every epoch, and knows its period and the policy. It compares the
absences with the other epochs of the same phase, and with the adjacent ones. It ranks these views on half of the
sources. The figure is the share of the absent member's sources that it names on the other half, with 90% precision.
So it is a lower bound, for 0 s too. Two seeds of the mixed population differed by up to 4.6 points.

| Policy | Repeats |
| --- | --- |
| Half, Quarter | That part of the votes, by a secret draw in each epoch |
| Suspended | Half, but nothing for 600 s after a result that lacks a member |
| Scheduled | All, in one public epoch of each half lifetime. It is deterministic, and adds few votes. |
| Until released | Only votes since the source's last release and the member's last absence |

## Results

Percent. Recall is that of sequential scanners within an hour. The arguments are `1 25 50 40`, `6 25 50 200` (8,700
sources) and `2 0 0 40`.

| Lifetime | Policy | Recall | Mixed: 10 s | 60 s | 10 min | 1 h | 40 × 10 s | 200 × 10 s | Steady: 40 × 10 s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **0 s** | | 0 | 0.0 | 2.8 | 4.7 | 6.0 | 10.7 | **21.4** | **22.0** |
| 10 s | All | 0 | 1.2 | 3.9 | 5.9 | 7.7 | 13.3 | 25.5 | 24.0 |
| 10 s | Half | 0 | 0.0 | 3.3 | 5.7 | 7.7 | 11.3 | 26.1 | 23.3 |
| 60 s | All | 100 | 4.8 | 9.4 | 18.8 | 36.9 | 29.1 | 54.1 | 32.6 |
| 60 s | Half | 96 | 0.0 | 2.6 | 6.9 | 7.9 | 14.5 | 28.2 | 29.4 |
| 60 s | Quarter | 73 | 0.0 | 3.2 | 4.1 | 6.1 | 12.8 | 26.0 | 24.5 |
| 60 s | Suspended | 96 | 0.0 | 3.5 | 2.9 | 3.5 | 10.7 | 24.2 | 30.8 |
| 60 s | Scheduled | 100 | 0.0 | 4.1 | 11.0 | 26.5 | 15.3 | 40.1 | 27.4 |
| 60 s | Until released | 100 | 0.0 | 2.8 | 7.9 | 20.2 | 11.7 | 27.0 | 25.0 |
| 600 s | All | 100 | 16.1 | 17.5 | 25.8 | 34.2 | 46.3 | 49.0 | 37.0 |
| 600 s | Half | 100 | 0.0 | 2.9 | 4.5 | 20.3 | 19.3 | 44.7 | 33.8 |
| 600 s | Quarter | 98 | 0.0 | 2.5 | 2.9 | 7.0 | 13.8 | 34.0 | 27.2 |
| 600 s | Suspended | 100 | 0.0 | 2.5 | 2.3 | 2.4 | 11.7 | 30.3 | 35.2 |
| 600 s | Scheduled | 100 | 0.0 | 2.3 | 6.6 | 13.4 | 11.7 | 29.2 | 22.0 |
| 600 s | Until released | 100 | 0.0 | 2.8 | 8.8 | 24.9 | 11.2 | 26.8 | 25.2 |

## Decision

The default stays 0. With 200 absences, 11 minutes apart, every policy shows more than 0 s does. A member that is late
twice a day has those in 100 days, and a party that can flood its gateway chooses them.

The cause is general. If a policy releases a recurring source that 0 s does not, some member's vote decides that
release. Its absence then changes the release's probability, and enough absences measure any such change. Random
draws only raise the number that is needed. Sources that 0 s exposes stay exposed, because a draw may repeat nothing.

**This gives up a goal.** Every attack class was to have 90% recall by default, and a source that visits members in turn has
none. Each policy that reaches it shows more of whether a member reported somebody else's source, which P7 forbids.
The promise ranks higher, so the recall goal applies to that class only with a lifetime.

The quarter is built, as `vote_repeat_percent`, for a consortium that accepts the trade. It is about as good as 0 s
for one absence of any length, and it needs no feedback from results. Its default is 100, so that a lifetime by itself
stays deterministic. Suspension does a little better, but makes votes depend on when results arrive, and has no
recall while any member is down.

## Set aside on paper

| Option | Why not |
| --- | --- |
| Repeat a vote only when its source is new to the member | A forger learns whether a named member saw any address in the past day. Later visits are missed. |
| Send repeated votes in a second table, which counts only if no member is absent | It is exact, but the upload is near its limit, and one dead member turns it off. |

## Wrong guesses

- **A deterministic schedule would do.** It equals 0 s on steady scanners, but a periodic scanner's missing release is
  certain evidence: with only such sources, an hour's absence showed 29% at 600 s and 71% at 60 s.
- **A reader's precision at a fixed rule compares policies.** The first reader here fixed its rule on 4,000 sources,
  overfitted, and rated "until released" equal to 0 s. It needed ten times the sources, and their periods.
