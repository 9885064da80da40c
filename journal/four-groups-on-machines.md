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
| 400, large layout, `--group-faults kill` | 31015 | 8.0, 11.3, 8.2, 7.8, 7.6, 7.1 s | The first two epochs had 396 and 395 members. 51 sketches were late; see [below](#the-members-that-were-left-out) |
| 400, default layout | 31016 | 6.3, 6.4, 6.3, 6.1 s | Faster than the layout that `propose` recommends |
| 2,000, large layout, `min_reporters` 6, 8 nodes, 20,000 records/s each | 31017 | Every epoch failed | All processes started at once |
| The same, with the gateways' starts spread over 40 s | 31018 | Every epoch failed | |

The large layout needs 38 CPU-seconds here against the default's 28, so on processors without GFNI it is the slower one. On the starved machines it was the only one that published. One run each does not settle the recommendation.

### The members that were left out

We first took the killed group for the cause. The run's records show another: all 51 late sketches, and all nine absences, were on two of the 20 gateway machines. The hypervisor
had taken 49% and 61% of the time that those two wanted to run, more than from any other. Their gateways had missed slots in the epoch before the kill too, and marked their submissions as
partial for a lack of CPU time. Only the end of each machine's log was kept. It has the cause of one absence: the sketch missed the late slot too, so the gateway abstained.

The 360 members on the other machines were in every result, also when a second group was killed. So the run shows no healthy member that was left out, but it does not prove the cause of eight of the absences.
The search did find a [gap in the seal's wait](stragglers.md#the-wait-for-arriving-certificates), which is closed.

### 2,000 members

The simulation had predicted 5.6 s. On machines, the groups spent 13 to 22 s of an epoch without a leader. We first blamed the storm of handshakes at the start, because group `a` took 30 s to form.
The second run spread the starts, and failed in the same way.

In that run, node `a1` had 5,860 descriptors when the last gateways had started, which is the expected three for each member. Then came 10 s in which the hypervisor took about as much CPU time as the node got.
Within 20 s the node had 13,000 descriptors, and later 18,400; other nodes reached the machines' hard limit of 20,000 (the systemd unit sets 65,536). A node was busy for about 80% of its four cores from then on.

Its log from those seconds shows a second lead: it won two elections in 1.4 s, and each time began to transfer the leadership, because it counted as slow or not ready.

A guess, not traced: once a node's control thread falls behind, 2,000 gateways probe it, reconnect and open tunnels through the other nodes, and that work keeps Raft's heartbeats late. The simulation has no cost for handshakes or descriptors.

## Why 2,000 members fail

**Question.** 2,000 gateways need 84 cores on average and 500 at a close, so they do not fit on one machine, and the simulation has no cost for handshakes, probes or full links.
Which thread or link saturates first on real nodes, and do the groups publish once the remedies for faults no longer add to the load?

Reading the code found two causes. Raft shared one thread with the members' polls and probes. And three timeouts did not grow with the members: a poll that waited over 1.1 s started four probes a second,
a probe that met a queue of 0.4 s started a search for a tunnel, and a status poll moved to a new connection after 1 s. So each delay added load.

These runs had 8 four-core nodes a group, with AVX-512 and GFNI, and 100 four-core machines for the gateways. The changes of a row were measured together.

| Code | Seed | Outcome |
| --- | ---: | --- |
| `23a5d26a`: a thread for the members, and a load allowance for those timeouts and for elections | 41101 | No lost leader, and a flat 6,200 descriptors. Two epochs without traffic took 17.7 s, and all later ones failed |
| The same, on machines that had touched their memory | 41102 | 10 s without traffic; then 15 s, 19 s and failures |
| `c99f7ea2`: later durable copies, one task for each shard's copies, and 4 GiB prefaulted | 41103 | 11.8, 12.7, 12.5, 12.8 and 12.8 s, with all members and up to 12,263 sources, all exact at the 1,980 gateways that reported |

The profile of the first run showed the next cause. A wait of 2.6 s for one late member counted as a stall, so the groups wrote 1.8 GB in each epoch. Every repeated check also started a task for each shard,
and each change of the group's state woke them all. The third run wrote 68 MB. Our script stopped its nodes before the sixth result, so that epoch is not counted.

A wrong guess: we blamed jemalloc's `oversize_threshold` for the page faults in the profile, and turned it off on the nodes of the third run. An epoch without traffic took the same computing time, 5.4 against 5.3 s on one node, so the default stays.
That run is therefore not quite one of the default build.

## The release's figures

**Question.** What are the latency and cost of each row of the targets on separate machines, over three runs that alternate with release 0.3.0?

The code is `aee8efa0`, with six epochs a run. The processors lacked AVX-512 and GFNI, and the two sizes ran at the same time on different machines. We first replaced four nodes that had lost 29% to 58% of their time to the hypervisor,
which did not help: in most runs some other node lost over 40%. Three earlier runs gave no measurement, because our script stopped them too early; by the leaders' logs, 400 members took 10 to 16 s in one of them. Times are p99 in seconds, in the order of the runs.

| Case | Seeds | 0.4.0, four groups | 0.3.0, three groups |
| --- | --- | --- | --- |
| 40 members | 42001 to 42003 | 2.35, 1.48, 1.30 | 1.17, 1.65, 1.32 |
| The same, median | | 1.45, 1.26, 1.19 | 1.01, 1.20, 1.01 |
| The same, a primary's CPU-seconds | | 5.2, 4.5, 4.5 (busiest) | 3.5, 3.9, 3.6 (mean) |
| The same, a gateway's CPU-seconds and MB written | | 2.9, 0.9 | 2.1, 12.1 |
| 150 ms | 42071 to 42073 | 6.7, 7.2, 4.6 | 4.8, 4.3, 4.9 |
| `--leader-faults kill,pause` | 42021 to 42023 | 2.21, 2.60, 2.39 | 2.16, 1.90, 2.76 |
| `--group-faults kill,pause` | 42011 to 42013 | 2.77, 2.58, 2.39 | Cannot run |
| Group `b` corrupts its messages, in a development build | 42031 to 42033 | 2.53, 2.19, 2.07 | Cannot run |
| 400 members | 42041 to 42043, and 42043 again | 11.5, 9.2, two epochs failed, 8.2 | 5.9, 6.7, 6.6, **with 97.6% to 98.5% of the members** |
| The same, a primary's CPU-seconds | | 32, 34, 36, 33 (busiest) | 22, 23, 23 (mean) |
| 400, `--group-faults kill,pause` | 42053 to 42055 | 13.1, one failed, 16.2 | Cannot run |
| 400, `--leader-faults kill` | 42062 to 42064 | 19.4, one failed, 17.7 | Not run |
| 400, large layout | 42041, 42042 | Five failed, 16.1 | |
| The same with group faults, and with leader faults | 42051, 42052; 42061 | Three and five failed; three failed | |

**The large layout was the wrong recommendation for 400 members.** It failed 16 of 30 epochs, and the default 4 of 60. We changed the remaining runs to the default layout, and `propose` now recommends the large one only above 1,000 members.
That limit is calculated: 1,000 members on eight nodes load each link like 375 on three.

A last set of machines had AVX-512 and GFNI, but several nodes lost 45% to 68% of their time in each run. With `22500c49`, 2,000 members failed all 18 epochs (seeds 42081 to 42083), without losing a leader in the logs that we read.
Uploads took 7 to 10 s. 400 members failed five epochs with group faults, and two with leader faults (42091, 42101). We ended the series there, before its other six runs with 400 members had been fetched.

### On one machine

Each comparison had its own idle machine with 32 cores, and alternated the commits: `sodalis benchmark --members 40 --epochs 4 --records-per-second 500000`, with `--groups 4` for 0.4.0. Every result was exact, with all members.

| Seeds | Older commit | Its p99, ms | 0.4.0's p99, ms | A primary's CPU-seconds, older and 0.4.0 |
| --- | --- | --- | --- | --- |
| 43001 to 43003 | 0.3.0, `7cd75187` | 635, 774, 668 | 868, 933, 892 (`cc270ef4`) | 3.6, 4.0 |
| 43011 to 43013 | The baseline, `0a755c1` | 1,662, 1,860, 1,679 | 1,003, 807, 904 (`22500c49`) | 4.6, 3.7 |

**0.4.0 is a third slower than 0.3.0 here.** It has the round of acceptance certificates, a larger upload and three more nodes on the same cores, and its held votes release up to a third more sources. We did not separate these.

### The misses

| Row | Bottleneck | Roofline | Tried |
| --- | --- | --- | --- |
| 40 members | Uploads and their acceptance, 0.8 s of 1.2 s | 0.15 s of offset, 0.5 s for a node's bytes at 2 Gbit/s, and 0.3 s of rounds | [Batches](batched-uploads.md), [parity](parity.md), the [compact root](compact-root.md) |
| 150 ms | The evaluation takes 2.1 to 3.0 s, and the uploads 0.9 to 1.6 s | 2.48 s | [Fewer rounds](long-round-trips.md) |
| A leader fails | A hung leader is replaced after 0.44 s, and its shards are sent again | The healthy time and one election | Nothing new |
| 400 members | 900 MB for each node, and then the evaluation on the slowest one | 3.6 s for the bytes; 2.6 CPU-seconds | The large layout trades 2 s of uploads for 2 to 6 s of gates |
| 2,000 members | About 10 CPU-seconds of circuits on each node, nearly all after the manifest | 2.9 s for a node's 720 MB; 9.6 CPU-seconds a group | The changes above |

Not tried: shedding an epoch as soon as its predecessor's evaluation has outlasted one, which would publish every second epoch under overload instead of none. Weights that follow the measured time of the evaluation could also help,
because a node with half of its CPU time kept as many shards as most others.
