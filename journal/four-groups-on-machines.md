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
