# Slow nodes

## Problem

One node of three at 10 Mbit/s failed every epoch, and reported itself healthy. At 100 Mbit/s or with 100 ms
of delay, epochs took 2.2 to 3.9 s for as long as the fault lasted.

## What to measure

| Option | Verdict |
| --- | --- |
| Each shard's duration | Not built. It includes the other groups' nodes and the members, which could then steer the placement. |
| The leader probes every node | Not built. A slow leader sees only slow nodes. |
| Each node probes its neighbour, and two more after a bad result | Chosen. The leader compares the reports. |
| A short CPU job alone | On paper: it fits in a quota, and the scheduler favours a waking thread. A long one costs a third of the CPU budget. |
| That job times the kernel's ratio of waiting to running | Chosen. Only a demoted node, which has no work, makes load to measure it. |

On 24 healthy reference machines, the round trip was 1.5 to 4.8 ms, the transfer 7 to 32 ms, the CPU job
1.0 to 1.6 ms and the fsync 2.6 to 12 ms. In 10 epochs none was demoted, and the weights were 6 to 10.
**The gain of the weights was not measured.**

## Placement

Rendezvous hashing moves the fewest shards, but balances 18 shards over 8 nodes badly. The earlier greedy
pass over the live nodes could move the first dead node's shards again when a second died. Now the greedy
pass fixes each shard's first two nodes from the weights alone, and hashing orders the rest.

## The first epoch

Simulated, with the fault starting 100 ms before the close. Seconds for a slow follower and a slow leader,
one run each, so differences under 0.3 s are noise.

| Version | 10 Mbit/s | 100 Mbit/s | 100 ms | 20% loss |
| --- | --- | --- | --- | --- |
| Round trips first; no transfer if they are slow | 2.6, 2.2 | 3.3, 3.2 | 2.7, 2.3 | 2.6, 2.5 |
| Transfer first; no round trips in a late epoch if it is slow | 2.8, 2.6 | 2.4, 2.2 | 2.2, 2.2 | 2.9, 3.1 |
| Give up on the first peer after 250 ms | 2.9, 2.6 | 2.3, 2.2 | 2.2, 2.2 | 3.3, 3.2 |
| Hand over before the commit; one shorter probe timeout | 2.9, 2.7 | 2.3, 2.1 | 2.2, 2.1 | 2.9, 2.5 |

With loss or 10 Mbit/s the first epoch lies at the 3 s target, not safely below it: 0.95 s until the epoch
counts as late, 0.7 s to measure, 0.3 s for the report to cross the slow link, and 0.9 s to upload and
evaluate again.

## Wrong guesses

- **A later demotion is better than none.** At 100 Mbit/s, a demotion at 2.6 s restarted the shards and the
  epoch took 3.3 s. The second measurement now comes at three times the first's offset.
- **One measurement finds 20% loss.** It passed once by chance, and that epoch took 4.8 s. A passing
  measurement in which a probe stalled is now repeated at once.
- **A probe without an answer means a slow link.** A node that had been cut off then stayed unhealthy for
  three epochs. Such a measurement is discarded, and a demoted node measures every 1.5 s.

## Real processes

Nine nodes and their gateways shared three cores of a busy machine, one run each. With one node's link
shaped to 10 Mbit/s, three epochs took 2.6, 0.67 and 0.72 s at the leader; at 100 Mbit/s, 2.2, 0.69 and 0.64 s.

**A node that shared its core with 9 busy loops was not demoted in time**, in three runs. Its probe took 14
to 30 ms, but its contended peers' took 6 to 13 ms. Its second epoch took over 5 s each time, once 11.9 s, and
the later ones about 1 s. The cause of that stall was not found. Multiplying the job's time by the waits of
all threads demoted healthy nodes, so the larger of the two counts now, for compute threads only. Two healthy
nodes were still demoted briefly in a minute.

## Rounds, and the share of the cores

Five to eight members on two or three cores of a machine with a load average of 50 to 300, one run each.

- **Unequal things were compared.** The wait ratio covered the whole previous epoch, so it showed which node had
  happened to work while others did. A probe in a late epoch was compared with the peers' idle ones, which also
  demoted nodes whose links 1,000 simulated members saturated. Now all nodes measure at once and always report,
  and a demotion needs a majority of that round.
- **The kernel counts no wait for a stopped process.** The probe now keeps the compute threads runnable, and
  divides the elapsed time by the process's CPU time. It costs 15 ms a thread, or 45 ms after a bad start, so it
  runs only during a late epoch, after a slow one, or while a node is demoted.
- **Nice 5 turns 9 busy loops into a 28th of a core**, so a demoted node's 150 probe jobs would occupy its compute
  threads for seconds. That is the likely cause of the stalls, but it was not traced. Those jobs are gone.

| Fault | Before: epochs 1, 2, 3, s | After |
| --- | --- | --- |
| 9 busy loops, follower | 1.1, 7.5, 0.8 | 1.1, 0.9, 0.9, without a demotion |
| 9 busy loops, leader | | 1.9, 0.7, 0.6 |
| 9 busy loops, a follower of each group on that one core | | 2.6, 0.8, 0.9 |
| Runs 10 ms of 100, one leader | 1.8, 1.6, 3.2 | |
| The same, all three leaders | | 1.9, 0.7, 0.6 on three cores |
| Runs 50 ms of 500, follower before and leader after | 1.5, 1.3, 1.3 | 0.9, 1.8, 0.7 |
| Runs 100 ms of 1,000, a follower of each group | | 1.7, 0.6, 0.6 |
| Runs 2 ms of 200, all three leaders | | 1.7, 0.9, 0.6 |
| Runs 50 ms of 500, all three leaders | | 1.1, 1.3, 1.0 |
| Runs 3 ms of 100, a node of each group, on contended cores | | 1.7, 1.6, **1.8**, then 0.6 |

An earlier run of the last case **failed an epoch**, and one with leader faults had epochs of 3.7 and 15 s. Their logs
were not kept. A run between them logged fsyncs that stalled on all nodes, and the repetitions showed neither.

Three wrong guesses, each from a run on two cores:

- **Two of three reports suffice.** The node that got a free core reports first, and a healthy one was demoted.
  Missing reports now count as the slowest.
- **A tenth of the CPU is ten times the median.** It was 2.7 times, because the healthy probes slow each other and
  then end. The third epoch took 1.4 s. The CPU's ratio is now 2.5.
- **Each node can tell whether an epoch was slow.** The starved one saw it end later, and measured alone. The leader
  now decides.

On the reference machines, nodes with steal time of half their busy time or more finished 300 ms late, while their
job took only 1.4 ms against 1.2. The job's time is now scaled by steal, the slower resource sets the weight, and
link times under 26 ms count as equal. That gain was not measured by itself.

## A leader with 20% loss

The latency test passed this case by its seed. Seconds for the first epoch, on three nodes and 96 seeds; the last
row has 192. Each row includes those above it.

    sodalis-simulation measure lossy-leader --members 15 --nodes-per-group 3 --epochs 1 --count 96

| Change | p50 | p90 | Worst |
| --- | ---: | ---: | ---: |
| None | 2.76 | 4.40 | 12.3 |
| A node always measures against two peers, and a result from a late epoch releases no demoted node | 2.74 | 3.65 | 4.04 |
| The leader repeats an overdue probe, and waits for no commit before it hands over | 2.50 | 3.29 | 4.26 |
| The other voters relay the handover, and campaign if the successor does not. A stalled first round trip ends a measurement. | 2.32 | 2.62 | 3.78 |
| The handover is repeated every 100 ms, and so is that round trip | 2.23 | 2.49 | 2.91 |

A lossy follower's worst case fell from 3.20 to 2.95 s.

- **The worst runs blamed healthy nodes.** The leader's losses marked one follower down. The other then measured
  against the leader alone, and took the group's only demotion, which released the leader.
- **Raft's transfer needs the lossy link twice**: for the request, and for the successor's last entries. If either was
  late, the group had no leader for 0.5 to 1.3 s.
- **Repeated probes kept a node with 70% loss in the roster**, and later epochs took 1.8 s. A node that failed a probe
  now gets none for 30 s.
- **The model flatters the repetitions**, because it loses each message independently. On one TCP connection they
  wait behind the lost packet, and help only by triggering its retransmission. None of this ran on a real lossy link.
- Not built: a round that starts at the first stalled probe. It would run at the peak of a healthy epoch's load.

## A crashed leader

Its followers' probes fail at once, yet they waited 430 ms for an election. Each now ends the lease when the leader
refuses two connections in a row, and they start pre-votes 40 ms apart. With a kill in each of 48 epochs, the worst took
1.38 s instead of 1.85 s. A silent member and a kill take up to 4.0 s instead of 4.3 s. A paused or cut-off leader gains nothing.

## A failed epoch at 3% CPU

One severity sweep had one, whose seed was lost. 144 further seeds did not repeat it, before or after these changes.
The slowest run nearby, 8.1 s at 1.8%, had the same cause as the lossy leader's: a healthy node measured itself during
the repeated uploads, and took the demotion from the starved one. A repeated measurement is now discarded if the roster
changed meanwhile. That this was also the failed epoch's cause is a guess.

With 8 s of disk delay on all three leaders, a gateway that polled just those three waited 8.1 s for its first result. Since
the later changes to the delivery of entries, the worst of the same 8 seeds is 2.6 s.

## Slow links on loopback

`sodalis status` reported the mean of a series of probes, so one wait for a starting or stalled peer made its link
slow for 12 s. The longest probe no longer counts. The simulation reproduced it with a pause of 1.5 s.

## Steal time

On separate machines, nodes with steal time ended their shards 300 ms late. Delayed wake-ups alone could not reproduce
that in the simulation: at the length needed, they demoted the node, which the real ones were not. The model therefore
slows the link too. One node in seven has a steal time of 0.5 to 1.0 of its busy time, for ten epochs on average.

    sodalis-simulation measure steal-time --layout full --epochs 12 --count 6

Milliseconds to the slowest gateway in 60 epochs, against 770 without steal time. The second figures are from new seeds.

| Weights | p50 | p90 | Worst |
| --- | ---: | ---: | ---: |
| Equal | 1,044 | 1,185 | 1,312 |
| From the median of five CPU results, where all under 1.5 ms are equal | 966, 986 | 1,115, 1,172 | 1,312, 1,319 |
| From the latest one | 937 | 1,082 | 1,349 |
| **The same, without that minimum** | 933, 931 | 998, 1,039 | 1,122, 1,126 |
| The same, and every change of a weight applies | 927 | 970 | 1,168 |
| As the chosen row, and a slow node gets no shard if the fullest node stays as full | 957 | 1,055 | 1,236 |
| From the larger of the latest and the median; new seeds, on later code | 957 | 1,100 | 1,227 |

**The gain is the model's**, whose steal time persists by construction. It was not measured on real machines.

- The IPv6 shard already has a node to itself. The last shards are those of the two nodes with three IPv4 shards, 75 ms
  after the others, so the weights mostly decide which nodes those are.
- Six nodes have the same maximum of three shards as eight, so I expected the two slowest to be spared for free. Filling
  six cost 60 ms without any steal time.
- The tail is steal time that no measurement has seen yet. Only a second evaluation could hide it, which needs the uploads twice.

## The resulting rules

Only the results of one round are compared, so load that all nodes share demotes none. A second round starts if an epoch
takes a quarter longer than usual. `link_delay` is the mean of 24 round trips, which loss raises too. A demoted node returns after three good measurements.

The other nodes get shards in proportion to a weight from 3 to 10, where 8 is the median speed. It
follows the last `cpu` result and the last five of `link_rate`. New weights apply to epochs that close at least a
quarter of an epoch later.

Where most nodes wait for a core, the limits of the links and the disk rise in proportion. A node that has
not applied its leader's roster refuses the gateways' polls.

The leader notices a crashed node when its connection closes. It notices a hung or unreachable one
within 0.8 s while an epoch is in progress, and otherwise within 2.6 s or by the next close. Each member
beyond 100 adds 2 ms, up to 1.6 s.

## First and third epoch under each fault

These are virtual times from the close to the result at the last gateway, one run for each case. The
simulation has 15 members and 3 groups of 3, which gives each node the reference
cluster's load. It does not charge the gateways for their sketches.

```sh
cargo test -p sodalis-simulation --test fault_latency -- --nocapture
```

| Fault | First epoch, s | Third epoch, s |
| --- | --- | --- |
| None | 0.8 | |
| A leader is killed, at 4 instants | 0.9 to 1.3 | |
| A leader is paused or cut off, at 8 instants | 1.2 to 1.9 | |
| A node at 2, 10 or 100 Mbit/s | 1.7 to 2.3 | 0.9 |
| A node with 100 ms of delay | 2.4 | 0.9 |
| A node with 20% loss, over 384 seeds | Up to 3.0; median 2.2 | 0.9 |
| A node with a tenth of its CPU, or 500 ms for each disk job | 0.8 to 2.4 | 0.9 |
| A member is always late | 3.5 | 0.85 |
| A member is late, and a leader is killed | 3.6 to 4.0 | |
| Five members cannot reach one group | 1.7 | 0.8 |
