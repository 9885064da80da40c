# Latency on separate machines

**Problem.** A result must reach every gateway within 2 s of the close at the 99th percentile, with
40 members, 120M records a second and 3 groups of 8 four-core machines.
[Performance](../docs/performance.md) has the machines, the rooflines and the current figures. This
page lists the speed runs on separate machines, and what each change gained.

The machines were virtual, on hosts whose other load rose during the two hours of these runs. Runs
that follow each other therefore differ by more than most changes do. No comparison here alternated
its two versions, so none of the gains in latency is established.

## Runs

Unless a row says otherwise: `typical` traffic, 40 members on three-core machines, 120M records a
second, 8 nodes a group, all members included, no record dropped, and every result equal to the
ground truth. CPU is in seconds per group and epoch. Runs 1 to 11 used the seed that we tuned on.

| Run | Commit | Variant | Epochs | p50, ms | p99, ms | Max, ms | CPU | Remarks |
| ---: | --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 1 | `4eee3f4` | | 6 | 2,071 | 2,578 | 2,580 | 6.69 | The hosts were quieter than later |
| 2 | `4eee3f4` | CUBIC, no slow start after idle | 5 | 2,117 | 2,351 | 2,357 | 6.39 | |
| 3 | `4eee3f4` | As run 2, 4 IPv6 shards | 5 | 1,828 | 2,252 | 2,263 | 6.44 | |
| 4 | `4eee3f4` | `outbreak` | 4 | 5,729 | 6,371 | 6,482 | 16.39 | **Answers not checked**; 37 of 40 gateways measured |
| 5 | `dd2bb3b`, no LTO | 1 IPv6 shard | 5 | 2,074 | 2,394 | 2,396 | 7.55 | |
| 6 | The same | 4 IPv6 shards | 5 | 2,259 | 2,734 | 2,738 | 7.97 | |
| 7 | The same | 8 IPv6 shards | 5 | 2,494 | 2,854 | 2,863 | 8.35 | |
| 8 | The same | `outbreak`, 8 IPv6 shards | 3 | 5,182 | 6,665 | 6,730 | 21.34 | **Answers not checked**; 37 of 40 gateways measured |
| 9 | `9398409`, incremental build | | 6 | 2,290 | 2,917 | 2,925 | 5.74 | One gateway dropped 222,082 records; **1 epoch wrong**, with 13 differences |
| 10 | The same | A leader killed every epoch | 6 | 2,633 | 3,108 | 3,159 | | 148,472 records dropped; no member was late |
| 11 | The same | `spoofed-flood`, 200M records a second | 3 | 6,849 | 6,959 | 6,987 | 6.57 | 486,520,393 of 7,990,152,542 records dropped; 90% included; **all 3 epochs wrong** |
| 12 | `dccd53c` | The reference run | 100 | 2,554 | 3,599 | 3,847 | 4.61 | |
| 13 | About `8613031` | A member late, a leader killed every epoch | 12 | 4,493 | 5,367 | 5,418 | | 39 of 40 included |
| 14 | The same | 3 nodes a group | 6 | 20,002 | 20,125 | 20,135 | | **Void: 5 epochs failed and 1 was not delivered in time**; see below |
| 15 | The same | `outbreak` | 6 | 4,516 | 5,283 | 5,301 | 11.21 | 3 of the gateways' sketches were late |
| 16 | `5cb4d2a` | 400 members and 36 nodes a group on 108 machines, 1.19B records a second | 4 | 5,240 | 6,041 | 6,118 | 40.27 | 18,354,838 records dropped; 3 late sketches; **all 4 epochs wrong** |
| 17 | `dccd53c` | 3 two-core nodes a group, 2 collectors a member, 20M records a second; began with run 12 | 300 | 3,420 | 7,827 | 10,568 | 3.21 | 100.00% included; 300 epochs right; 0 records dropped |

Two more runs did not start, because their start time had passed when the files reached the machines.
One was the repeat of run 11, so the spoofed flood has no run on separate machines with the parallel close.

## Later runs

These followed the work on [network stalls](network-stalls.md), [rounds](verification.md) and
[control traffic](control-traffic.md), which have each change's own gain and the runs in between. All
members were included and every result was right, unless a row says otherwise.

| Run | Commit | Variant | Epochs | p50, ms | p99, ms | CPU | Remarks |
| ---: | --- | --- | ---: | ---: | ---: | ---: | --- |
| 18 | `48baab1` | 16, 8 and 3 two-core nodes a group, 40M records a second | 9, 9, 14 | 1,708; 1,737; 2,386 | 2,014; 1,891; 2,564 | 3.30, 2.59, 2.28 | Median steal time 3% |
| 19 | The same | 10 and 80 members on 8 such nodes | 9, 8 | 1,160; 2,424 | 1,247; 2,654 | 1.15, 4.37 | |
| 20 | `bc2f7ed` | Reference machines, 1 IPv6 shard | 7 | 1,966 | 2,559 | 2.84 | |
| 21 | The same | 4 IPv6 shards | 7 | 1,717 | 1,808 | 2.83 | Chosen for the next runs |
| 22 | The same | The reference run | 100 | 1,895 | 2,630 | 2.84 | Slower from epoch 50 on |
| 23 | The same | `spoofed-unused`, 24 members | 6 | 1,754 | 2,349 | 2.34 | One late sketch; **2 epochs wrong**, with 434 and 373 differences |
| 24 | The same | A member late, a leader killed every epoch | 15 | 4,135 | 4,970 | | 39 of 40 included |
| 25 | The same | `light` | 5 | 2,019 | 2,164 | 2.73 | |
| 26 | The same | `outbreak` | 8 | 4,376 | 5,089 | 7.98 | |
| 27 | The same | Run 23 on the machines with the least steal time, 3 nodes a group | 8 | 1,790 | 1,921 | 1.73 | |
| 28 | `ec1bc85` | 400 members on 840 machines, of which 68 nodes were stopped at the start | 12 | 5,665 | 20,118 | 49.65 | **4 epochs failed**; the other 8 had p99 5,895 |

Short runs flatter the tail: runs 18 and 21 met the target, and 100 epochs on the machines of run 21 did
not. Choosing machines by a 12-second probe did not last either; three of those nodes later had steal
times over 100%.

Run 28 had no socket drops and no wrong result, which supports the guess that drops caused those of run 16.
Distributing its files took 90 s instead of the 30 planned, so the processes had 10 s to start. The driver
took the resulting refusal to measure for the end of the run, and stopped those nodes. The machine time did
not allow a second attempt, so the full speed of 73 nodes a group remains unmeasured.

## The cold start of run 28

The nodes' logs show this sequence. Times are from the close of the first epoch, which was not timed.

| Time, s | Event |
| ---: | --- |
| -8 to 0 | Learners join one at a time, about 12 a second in groups a and b. Group a's log reaches 635 entries. |
| -0.4 | The 68 nodes are stopped. No later upload or shard is logged by one, and the rest share the uploads. |
| 0.7 to 9 | The first uploads. A second copy takes 2,642 ms at the median, against about 750 later, so gateways hedge: 2,344 uploads for 1,200. All three groups change their leader by 3.4 s. |
| 10 to 40 | Groups b and c are back to one upload a member. Group a gets 1,029, 470 and 419, and finishes them up to 29 s after their close. The run has 40 starts of a leadership, 22 in group a. |
| 50 | The last failed epoch is shed. Every later one is published, by the same 151 nodes. |

The first epoch is slow in runs without any loss too: in five of them, its median second copy took 1.5 to
2.6 times as long as that of the second epoch. Handshakes and first page faults are the guessed cost.

To separate the causes, 3 × 45 nodes and 100 gateways ran on 7 cores of a loaded machine, without flow
records, with 32 IPv4 shards and small row tables. A cold start is about 7 s before the close. A loss is
SIGTERM to a third of the learners, 0.3 s before it. One run each, unless a row has several counts:

| Start | Loss | Joins | First epochs | Uploads for 300 in the first |
| --- | --- | --- | --- | ---: |
| Cold | Yes | Single | 3 failed, 2 without a result after 44 s | 939 |
| Cold | No | Single | No result after 44 s | 1,090 |
| 32 s earlier | Yes | Single | 2 failed, 3 published; the start itself may not have settled | 552 |
| 81 s earlier | Yes | Batched | All published, with every member | 300 |
| Cold | No | Batched | 2 failed, then published in two runs; the third had no later result after 38 s | 667, 653, 678 |
| Cold, `election_timeout_ms = 2000` | No | Batched | 2 failed, no later result after 38 s; 10 to 12 leaderships in place of 35 | 674, 555 |

With a quarter of the IPv4 scope, no epoch failed, and only the cold start repeated uploads (491 against 300).
The simulation's `learner-loss`, which has no CPU time, passes 40 of 40 seeds. So the loss alone was harmless, and the
cold start overloads a cluster that is near its capacity.

Joins now share a membership change. On one core, 73 nodes caught up in 14.1, 4.7 and 6.9 s, against 26.0, 25.3
and 17.5 s, run alternately; the log had 153 to 176 entries, against 355 to 390. **That does not cure the
cold start.** The next thing to try is a longer hedge delay for a gateway's first upload. It was not
changed, because it also delays the failover from a hung node, and no fault run on separate machines could follow.

## Changes

| Change | Runs | Gain | Kept |
| --- | --- | --- | --- |
| CUBIC without slow start after idle, in place of BBR | 1, 2 | None: p50 2,071 to 2,117 ms | No |
| 4 or 8 IPv6 shards | 2, 3; 5 to 7 | p50 2,117 to 1,828 ms in one series, and 2,074 to 2,259 and 2,494 ms in the other, while the hosts got busier | No; the default stays 1 |
| Merge the shards' findings in encoded form (`7a8dfa2`) | 4, 8 | The leader's merge in an outbreak fell from 902 to 247 ms. p50 fell from 5,729 to 5,182 ms, and p99 rose. Run 8 also has mimalloc and 8 IPv6 shards. | Yes |
| mimalloc, and freed pages kept (`dd2bb3b`) | 1, 5 | Not visible here. On one idle machine, 3.96 to 4.74 CPU-seconds became 3.75 to 3.81, three runs each. | Yes |
| Fewer wake-ups of an idle node (`9398409`) | 5, 9 | 7.55 to 5.74 CPU-seconds. Before it, a node spent 0.32 CPU-seconds in 5 s without epoch work, and 0.2 on an epoch's evaluation. On one idle machine with 3 nodes a group, 4.20 to 4.32 became 4.04 to 4.17. | Yes |
| [The parallel close](close-time.md) | 4, 8, 15 | An outbreak's sketch was ready 549 and 495 ms after the close, and then 189 ms (the median gateway's mean). Run 15 also has the changes above. | Yes |

## What went wrong

- **Run 14 measured a broken setup.** A restarted aggregator of run 13 still held its port, so group a
  never formed. The other groups published the epochs as failed, as they should. It showed two things.
  `cluster up` took the old process's health endpoint for its own node's, and reported a healthy cluster.
  And gateways that retry against a group without a quorum uploaded 57.8 MB an epoch, not 7.0.
- **Run 16 was planned on 878 machines**, with two collectors a member. They took about 17 minutes to start, which
  used up most of the machine time. What remained paid for 4 epochs on the aggregators' machines alone.
  Also not run for that reason: the reference run on machines with little steal time; 3, 8 and 16 nodes
  under one load; and 10, 40 and 100 members.
- **Lost records change answers.** Every run with a wrong epoch had socket drops, and no checked run without
  drops had one. The result does not show such a loss; only the member's own metrics do.
- **The network was expected to dominate.** Bytes and rounds are 1.04 s of the roofline, after the offset. The
  reference run took 1.01 s more than the roofline at the median, and the trace shows it waiting for the
  last upload and the slowest shard. How much of that is steal time was not separated.

## Not built

| Option | Reason |
| --- | --- |
| Erasure coding in place of the second copy | Parity would take the upload past 7.5 MB. |
| Evaluating the root before the seal | The links are full of uploads until then. |
| Uploads straight to the shards' evaluators | A node receives [the same bytes](share-storage.md). |
| Weighting shards by a node's speed | Not attempted. It addresses the largest gap between the roofline and the tail. |
| Wider or fewer IPv6 levels | Not attempted. [Wide gates](verification.md) cut their 57 rounds to 41 instead. |
