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
