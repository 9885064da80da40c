# Which nodes exchange gates

**Problem.** With typical traffic, the median shard ended 600 ms after the close and the last one at 750 to 1,200 ms,
on nodes that were 90% idle. [Earlier runs](cluster-runs.md#steal-time) blamed steal time.

All runs here had 40 members at 120M records/s and one set of reference machines. A temporary log line timed every
gate message at both ends. Clocks differed by up to 50 ms, so a message's delay is counted beyond the median of the
small messages between the same two nodes. A *stall* is a pair of nodes with a delay over 100 ms in an epoch.

## The cause

About three pairs stalled in each epoch, typically for 200 ms. That is [BBR's 10-second timer](network-stalls.md) in
the tunnels between the machines, which alternating the pairs was meant to avoid. The weights had undone that. Each
group's greedy pass gave a different assignment once any weight differed, so a node's three shards had three
counterparts, and the pairs of odd and even epochs overlapped.

| Five runs of the old placement | Pairs | Stalled |
| --- | ---: | ---: |
| Used in the previous epoch | 519 | 19% |
| Used two epochs before, and not since | 455 | 4% |
| Used in neither | 813 | 7% |

## Options

Each row is one run of 10 to 14 epochs. The first also ran without the log lines, at 912 and 1,270 ms.

| Change | Stalled pairs | p99 of a message's delay | p50, ms | p99, ms |
| --- | ---: | ---: | ---: | ---: |
| None | 6% | 147 | 884 | 1,043 |
| `tcp_rto_min_us` of 20 ms | 13% | 170 | 973 | 1,295 |
| The same, without HyStart | 10% | 151 | 889 | 1,127 |
| The same timeout, with BBR | 16% | 214 | 962 | 1,486 |
| Nodes pace each connection at 120 MB/s | 7% | 155 | 853 | 1,090 |
| At 170 MB/s, without HyStart | 10% | 176 | 852 | 1,009 |
| **Assign with equal weights, then move only the excess** | 4% | 97 | 821 | 983 |

In the last run, 6% of the pairs had been used in the previous epoch, against 29%. Its binary also had the first
changes to the gateway's close and to the result's merge, which typical traffic hardly uses. Pacing gained too little to
tell from noise, and would limit faster links.

The last shards were then nearly always those of the first three nodes. They had the IPv6 shard and the two odd IPv4
shards, and as voters they were also the busiest. The assignment now starts at the last name. Sorting by `is_voter` failed the test that
a removal moves no other shard of a closed epoch.

## Wrong guesses

- **A 200 ms delay is a retransmission timeout.** The nodes did retransmit, but a shorter timeout only added stalls.
- **CUBIC's window is too small.** It was 1.5 to 2.5 MB on the stalled connections, but neither HyStart nor BBR changed the tail.
