# Four groups on separate machines

**Question.** On one machine, 12 nodes and 40 gateways share 32 cores and have no link delay, and 400 gateways do not fit at all. Only separate machines can show
how long a result takes on the small deployment (three four-core nodes a group, 20 ms apart), whether every member is included at 400 and 2,000 members,
and which stage takes the time.

## Before the work on scale

One run each of `029ec867`, with typical traffic and default settings. Twenty five-core machines held the gateways and their generators. Every result was exact, and had every member.

| Members | Records a second | Epochs | p50, p99 | Until the seal | A group's CPU-seconds | Received by a group | A member's upload |
| ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 40 | 120M | 6 | 1.31 s, 1.44 s | 0.85 s | 2.5 | 267 MB | 8.3 MB |
| 400 | 40M | 5 | 7.0 s, 7.9 s | 3.7 s | 21.2 | 2,423 MB | 10.6 MB |

The CPU time and the bytes are means over all four groups, including the spare. At 400 members, the uploads of 10.6 MB show that over half of the members also uploaded to the spare, although no group had failed.

## On machines with stolen CPU time

A second set of machines had an older processor, and its hypervisors took 2% to 63% of the time that each node wanted to run. So these figures say nothing about the targets. They do compare
the code before and after the batched uploads (`2186dc0e`) under overload. Each is one run, and every published result was exact.

| Code | Members | Layout, `min_reporters` | Published | Close to result, by epoch | Members included |
| --- | ---: | --- | --- | --- | --- |
| `029ec867` | 40 | Default, 3 | 5 of 5 | 2.1, 1.6, 1.6, 2.1, 2.0 s | All |
| `2186dc0e` | 40 | Default, 3 | 5 of 5 | 1.4, 1.5, 3.3, 2.7, 1.8 s | All |
| `029ec867` | 400 | Default, 3 | 1 of 4 | 15.1 s | 364 |
| `2186dc0e` | 400 | Default, 4 | 0 of 4 | | |
| `2186dc0e` | 400 | Large, 4 | 5 of 5 | 7.0, 17.5, 16.2, 12.1, 11.7 s | All |

Only the large layout kept publishing. Its later epochs were twice as slow as its first, because the overload set off the remedies for faults: a node was demoted for its link's delay,
the shares were written to disk, and all four triples evaluated.

## After the work on scale

One run each of `846f9e5c`, on a third set of machines. They lacked AVX-512 and GFNI, and lost 3% to 32% of their busy time to the hypervisor. `docs/performance.md` has the figures.

| Case | Seed | Close to result, by epoch | Remarks |
| --- | ---: | --- | --- |
| 40 members | 31014 | 1.25, 1.28, 1.24, 1.28, 1.14 s | 4.0 CPU-seconds; a gateway took 2.8 |
| 40 members, release 0.3.0 with three groups | 31014 | 1.37, 1.15, 1.69, 1.54, 1.15 s | 4.2 CPU-seconds; a gateway took 2.1, so 0.4.0's costs a third more |
| 400, large layout | 31013 | 8.1, 7.0, 6.6, 6.5, 6.5 s | No takeover or demotion cascade, unlike the run above |
| 400, large layout, `--group-faults kill` | 31015 | 8.0, 11.3, 8.2, 7.8, 7.6, 7.1 s | The first two epochs had 396 and 395 members. 51 sketches were late; not traced |
| 400, default layout | 31016 | 6.3, 6.4, 6.3, 6.1 s | Faster than the layout that `propose` recommends |
| 2,000, large layout, `min_reporters` 6, 8 nodes, 20,000 records/s each | 31017 | Every epoch failed | All processes started at once |
| The same, with the gateways' starts spread over 40 s | 31018 | Every epoch failed | |

The large layout needs 38 CPU-seconds here against the default's 28, so on processors without GFNI it is the slower one. On the starved machines it was the only one that published. One run each does not settle the recommendation.

### 2,000 members

The simulation had predicted 5.6 s. On machines, the groups spent 13 to 22 s of an epoch without a leader. We first blamed the storm of handshakes at the start, because group `a` took 30 s to form.
The second run spread the starts, and failed in the same way.

In that run, node `a1` had 5,860 descriptors when the last gateways had started, which is the expected three for each member. Then came 10 s in which the hypervisor took about as much CPU time as the node got.
Within 20 s the node had 13,000 descriptors, and later 18,400; other nodes reached the machines' hard limit of 20,000 (the systemd unit sets 65,536). A node was busy for about 80% of its four cores from then on.

Its log from those seconds shows a second lead: it won two elections in 1.4 s, and each time began to transfer the leadership, because it counted as slow or not ready.

A guess, not traced: once a node's control thread falls behind, 2,000 gateways probe it, reconnect and open tunnels through the other nodes, and that work keeps Raft's heartbeats late. The simulation has no cost for handshakes or descriptors.
