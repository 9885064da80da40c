# Telling floods from surges by lengths, flows and crowds

## Problem

The [first rules](flood-detector.md) judged a sender by its rate, its number of flows and its history. In the
[surge suite](surge-suite.md), 11 of 42 kinds got votes. Sparing established senders had cured some others, but then 100 of 120
attacks by former clients were missed. Raising the rate that a stream needs had cost 75% of two classes of flood. Each threshold
only moved errors from one side to the other, so the rules needed further signs.

## Signs

| Sign | Separates | Why it survives sampling and aggregation |
| --- | --- | --- |
| All packets have exactly one length, which the senders share | Flood tools from tunnels, games and video | The bytes of a record are a multiple of its packets. Mean lengths do not work, because those of long flows converge. |
| Pairs of samples that share a flow | Calls and games from random ports | The pairs, divided by those expected at one packet a second, estimate the rate of a flow at any interval. |
| The part of the excess that no suspect sent | NAT addresses and large resolvers from bots | It is a difference of totals, so senders with one sample count. |
| TCP without options | Tools from operating systems | It shows in the length. |
| Data between a sender's SYNs | Bots from clients of a failed server | One sample suffices. |

The absence of pairs proves nothing while samples are few. A group of suspects therefore counts only once streams would have left nine
pairs among them. That allowed 12 flows instead of 24 for a sender, which finds pulses at 1 in 4,096.

Video feeds have constant full packets, like a flood. Only their length, seven MPEG transport packets, tells them apart. An attacker can
copy that length, as it can use a VPN's port.

## What failed

- Sparing all lasting flows of ACKs with options missed every source of the generator's ACK flood, which has 128 fixed flows. Such
  senders are now spared only within a crowd.
- The pooled light hosts of a /24 exceeded the rate of a client, so carrier NAT ranges were listed at 1 in 4,096. A pool now always
  counts as light.
- One of 200 NAT addresses seemed to exceed that rate, because its ten samples fell close together. The rate is now lowered by two
  standard errors.
- Counting samples instead of packets overstated a sender's data 32 times in an unsampled feed, whose single segments are subsampled.
- Letting a large baseline rise by a sixteenth of itself, instead of a fixed amount, would let it catch up with a slowly growing flood.

## The holdout

A second catalog was then written without knowledge of these rules, and [7 of its 30 surges were released](surge-suite.md#holdout).
Three rules followed from it: peers use adjacent ports on both sides, "time exceeded" is never listed, and QUIC packets that are all
full are no conversation. The catalog's `expected_failures.txt` has what remains. Most of that is answers to requests of which the
detector has no record.

## The memory limit

The comparison with the reference passed at 80 MiB and failed at 48 MiB, without a mark. The secret limit on flood rows is as low as a
quarter of their budget, and each step of pressure both folded rows and dropped light hosts. Dropping freed almost nothing there, and lost
the ports of light sources. Hosts are now dropped only if that frees an eighth of the rows, and folding keeps the ports and addresses that
a vote counts.

A flood of one /24 also made its whole /16 surge, so all rows to that /16 were kept for 60 s. A region is now examined only for the excess
that its flooded prefixes do not explain.

## Privacy

A prober that forges a server's answers within a flood learns whether the member has that server's data. Version 0.3.0 ignored such
data, and so listed the servers of a reconnection storm. It showed only the usual rate of a sender in the flood vectors.

| Option | Outcome |
| --- | --- |
| Compare a server's answers with its data | The prober measures the amount, not one bit. |
| Count contacts only if most of a group has them | The member's own servers are limited during every attack on it. |
| Treat a secret part of all hosts as contacts | That part of all reflectors is missed, and a listing still proves that there is no contact. |
| Keep one bit (chosen) | 54%, 62%, 80% and 100% of guesses are right for 1, 4, 16 and 64 sampled records. |

## A restart's window gap

A restart loses the flood window, whose effects last 120 s. We did not extend the window gap to that length, because 0.3.0 documents
it as `scan_window_seconds` plus `vote_lifetime_seconds`, and programs wait for its end. The default gap is five times as long.
