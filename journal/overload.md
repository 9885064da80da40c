# Overload

## Problem

A starved cluster stayed 20 s behind, failed most epochs and missed the 30 s of P8
([fault check](fault-check.md#findings), finding 2). To reproduce it, 9 nodes, the gateways and the
generator share one core:

```sh
taskset -c 15 sodalis benchmark --members 10 --scenario light --records-per-second 1000 \
    --epoch-seconds 2 --epochs 40
```

The machine's load average was 30 to 430, from other work, so single runs show only large effects.

## Causes

The first guess was concurrent evaluations alone. They were one cause of five.

| Cause | Evidence | Fix |
| --- | --- | --- |
| Gateways repeated slow uploads, and sent later epochs beside them | 12 members: up to 113 uploads an epoch for 36, and no accepted submission in the 13 epochs examined | One submission at a time for each group; a delayed upload asks first |
| Every open epoch was evaluated at once | 6 members: the shards of three epochs took 13 to 33 s at the median | [Admission](../docs/concepts/fault-tolerance.md#overload) |
| Slow evaluation calls were repeated through relays every 300 ms | 2,006 relayed calls for 978 direct ones | The delay doubles while hedges lose; a waiting hello is refused after 100 ms |
| Every epoch that was open for 5 s got a third copy | 684 look-ups beside 816 stores | None under overload |
| A leader that lost its majority for a moment forgot the other groups' clocks, and planned nothing until it had polled them | From reading | It keeps them |

## Admission

The manifest record already gates an evaluation, so delaying it needs no new record and no agreement.

| Option | Verdict |
| --- | --- |
| Oldest first, and nothing else | On paper: each epoch starts so late that it times out. |
| Newest first | On paper: fails epochs after a mere stall. |
| Predict from the last evaluation's duration | On paper: a new leader has no history, and one fault spoils the estimate. |
| Always one at a time | On paper: lossy links make an evaluation take over 10 s on idle cores. |
| Two at a time; one, with shedding, after two are overdue together | Chosen. Any timeout as the trigger would shed the backlog after a group's outage. |

The cost: overload is recognized only at a vote deadline, and the queue of that moment is shed, up to
10 epochs of 2 s. If round trips alone make an evaluation longer than an epoch, shedding never ends.
If the uploads alone exceed the cores, epochs are withheld or lack members instead.

## Measurements

Against `f083e22`, at the same time on neighbouring cores. `8971373` also has the other changes of
that hour, among them cheaper circuits and a quieter control plane.

| Members | Commit | Published of 40, in three runs | Slowest result, s | Upload, MB a member and epoch |
| --- | --- | --- | --- | --- |
| 10 | `f083e22` | 0, 0, 0 | No result before the benchmark gave up | 16.4, 16.5, 20.4 |
| 10 | `8971373` | 5, 9, 9 | 24.5, 20.7, 22.9 | 4.1, 4.3, 4.9 |
| 6 | `f083e22` | 40, 21, 0 | 19.6, 49.2, 41.6 | 7.1, 10.7, 12.3 |
| 6 | `8971373` | 30, 40, 30 | 20.6, 15.9, 20.6 | 7.0, 7.2, 6.7 |

Three more runs of `8971373` with 10 members published 14, 15 and 7, within 21 s. The starved gateways'
sketches were often late, so up to 8 results a run differ from the ground truth, each in or directly
after an epoch with a late sketch; see [upload timing](upload-timing.md). In the simulation's `overload`, 9 of 9 seeds fail without admission,
and 0 of 30 with it.

| Single change, 10 members, one run of 30 epochs each | Starts of a leadership | Published |
| --- | ---: | ---: |
| Uploads and admission only | 46 | 1 |
| Compute threads at nice 10 | 29 | 3 |
| A yield after each large frame | 50 | 2 |
| `election_timeout_ms = 2000` | 12 | 3 |
| All three | 3 | 3 |

Nice 5 was kept, although two later pairs of runs showed little: 37 and 28 starts against 37 and 49.
**Leaders still flap** on such a core, 22 to 50 times in the runs above. Before the hedging and copy
fixes, results took up to 44 s at a load average of 250; that load was not repeated afterwards. Shedding
at the close, the hedging delay and the third copies were not measured singly.

One fix was itself a bug: asking before every upload that follows a refusal delayed a straggler past
the next seal (`stragglers`, 5 of 12 seeds). The group's status now says when to ask.

## P8 beside busy loops

The load of the 44 s result was repeated with 8 busy loops for each core of the cluster, on a machine whose load
average was 50 to 150. Traffic was `light`, at 1,000 records a second. The first three rows are of `558e75a`.

| Cores | Members | Epoch, s | Published | Slowest result, s | Starts of a leadership |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 10 | 2 | 10 of 40 | 18.9 | 17 |
| 1 | 10 | 10 | 12 of 12 | 9.4 | 6 |
| 1 | 12 | 2 | 6 of 40 | 19.1 | 30 |
| 1 | 12 | 2 | 4 of 40 | 22.6 | 39 |
| 4 | 20 | 2 | 13 of 40 | 21.0 | 41 |
| 4 | 40 | 10 | 8 of 12 | 23.7 | 54 |

The others are of `6612405`. 20 of the 53 published results differ from the ground truth, each in or directly
after an epoch with a late sketch.

**With 40 members on one core, P8 is missed.** Two runs had no result at all: probes between voters timed out,
and nodes answered that their majority was down. With `election_timeout_ms = 2000`, a third run delivered
failed epochs only, up to 129 s late. The gateways alone used over half of the core. This was not fixed.

## An outage that was taken for overload

The fault check on emulated machines (`6477af4`, seed 109) reported `Tolerance`: an epoch failed with `overload`,
although it closed while every group had a majority. Times are from its close; the reasons and times are observed,
and the steps between them are from reading.

| Time, s | Event |
| ---: | --- |
| -28.4 to -1.6 | Group b has no majority. |
| -1.6 | It seals the backlog, so two epochs start their evaluation almost together. |
| 0 | The older one reaches its vote deadline. Two are unfinished, so its reason is `overload`, and shedding begins. |
| 3.4 | One node of each group fails, which delays the second epoch's result until 6.2. |
| 5 | The healthy epoch has waited 5 s behind it, and is shed. |

Wrong guess: the misleading reason had been seen in a trial, and was judged to be only a label.

| Option | Verdict |
| --- | --- |
| Require the later evaluation to have run for 5 s | Not built. Under real overload each queued epoch is admitted just before its deadline, so shedding would never start. |
| Count any seal that one group lacks after 3 s as an outage | Not built. A slow group extends its seal in every epoch, with the same effect. |
| Count a seal that is missing 13 s after the close as an outage, and call timeouts in the next 5 s `timeout` | Chosen. An overloaded group still seals by 10 s. The leader keeps the time in memory, so no format changes. |

`backlog_at_the_end_of_an_outage_does_not_count_as_overload` fails without it. What remains: an outage that starts
after an epoch's seals and ends 1 or 2 s before its deadline leaves no seal overdue, and can still start shedding.

## Slots in place of the mode

The mode needed a history of 16 epochs, a guess whether a timeout was an outage, and a flag to the
gateways. It still called a partition `overload`, and shed epochs after the load had ended.

| Option | Verdict |
| --- | --- |
| Two slots, always | On paper: with 10 s epochs no epoch ever waits, and evaluations of 15 s share the cores and all time out. |
| One slot; shed by the time since the close | On paper: sheds the backlog after a group's outage, with a false reason. |
| Abort the running epoch when the next is ready | On paper: nothing that takes longer than an epoch is ever published. |
| One slot for each 2.5 s of epochs; shed the queue when an epoch with all three seals has waited 7.5 s | Chosen. The `overload` scenario passes unchanged. |

The cost: an evaluation that stalls for over 17.5 s fails the next epoch too, which a second slot used to
save. Shed epochs' uploads are no longer spared. The one-core runs above were not repeated.

## 40 members on two cores

`sodalis benchmark --members 40` on two cores of a loaded machine **publishes no epoch**. No result is wrong: the
epochs are withheld or fail. The 49 processes use 16 to 18 of an epoch's 20 CPU-seconds even with little traffic,
partly because every gateway misses its slots, so that filler doubles the uploads.

| Cause | Change | Seen |
| --- | --- | --- |
| Slow handshakes started tunnel searches: 4,000 tunnels timed out in 26 s | No search during a handshake, and a fast probe through the forwarder first | 1,300 in a minute |
| Every sketch missed the late slot | It doubles after an unpublished epoch | 39 gateways uploaded at 2.3 s, but the groups then lost their majorities |
| Drop counts came from `/proc/net/udp` | `SO_MEMINFO` | An idle cluster uses about 0.3 cores instead of 0.4 |

With these, 20 members on two cores published 4 of 4 epochs exactly, with 17 to 20 contributors, in 4.0 to 5.5 s.

Further late slots in one epoch would help sooner, but reveal more than three outcomes. Neither the default time
slice in the gateways nor `upload_offset_ms = 2000` ended the saturation. With the gateways at nice 10, no direct
connection timed out, but most sketches were still late.

## Early gates of a third epoch

With epochs of 2 s and 4 s for each shard, 2 of 9,996 `mixed` seeds published none of 13 epochs in a row. Beside the two
admitted epochs, a third ran its early gates, and was then shed, so the admitted ones missed their vote deadline.
An epoch without a manifest now gets sessions only beside one older epoch, not two, and both seeds pass.
Of the 16 `overload` seeds below 400 with 3.8 to 4 s for each shard, 4 failed before and none after; they publish 380 epochs, against 258.
