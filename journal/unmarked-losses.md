# Faults that lost votes without a mark

## Problem

The [fault check](fault-check.md#drops-after-a-pause) left one known case: a pause between a listener's reading of the
clocks and its reading of the drop count. Reading the whole path for others found five. The checker then reproduced the starvation.

| Fault | What happened | Now |
| --- | --- | --- |
| A pause between the two readings | Its drops were `socket_full` | Each batch takes one reading of both, and repeats it if it took over 1 ms |
| Starvation in slices of under 1 s | Its drops were `socket_full` | `collector_suspended` if the process had under 0.75 cores during the backlog |
| The whole machine stops | Its kernel receives nothing, and so counts no drops | `collector_suspended` if traffic ceased for 1 s during a pause |
| A slow disk at the start, between binding and the first read | The backlog lowered the start epoch, and its drops marked only the last epoch | Every epoch of that backlog is `collector_started` |
| A clock steps | A separate collector followed the consortium's time up to 1 s late. A step of the wall clock misdated a backlog. | `clock_stepped` |
| Collectors deliver after an outage, and overflow the gateway's queue | `queue_full`, and no window gap | `collector_unreachable`, as for a collector's own queue |

The test of the first injects the pause before each of 14 consecutive reads. Without the repetition it fails.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Order of the readings | Drops first, then clocks: the next interval then has the drops without the pause | One reading. The timer of the drop check is deleted. |
| Starved, or overloaded? | The thread's CPU time: the merge of a flood takes its core, so a sender could name the member. The offered rate: datagrams differ in cost. | The process's CPU time, which its own load can only raise |
| A stopped machine | Mark every pause: a paused process loses nothing, and would cost ten minutes of window gaps. Sequence gaps: they show after the close is confirmed. | A silence in the pause, of traffic that was active in the second before it. An exporter that sends in bursts is marked needlessly. |

The first threshold was half a core, which typical traffic needs. A flood at the stated capacity needs more. On real processes, 3M
records a second and stops of 195 ms in every 200 removed 121 prefixes unmarked before the fix, and made the member partial after it.

## A partial epoch as the baseline

On separate machines, a gateway without a saved window closed one epoch, and restarted 30 ms before the next close. That epoch ended the
warm-up and became the baseline. The member then reported about 100,000 ordinary sources as a flood in every epoch, unmarked, and two
results were wrong.

Now an epoch enters the baselines and their warm-up only if the gateway closed it after its collectors' confirmation, and it is not partial.
A missing template excludes it too, in the gateway's first 30 minutes. A member whose collector stays down keeps its baselines until they are
stale, and then stays in the warm-up. Learning from the other collectors instead would make the return a flood.

## What remains

- Baselines that are first learned while an exporter is silent, or has not announced its sampling interval, are too low.
- A process that gets over 0.75 cores, and whose traffic within the stated capacity needs more, reports `socket_full`.
- The stated capacity scales with the granted socket buffer. With a smaller one, a pause of under 0.5 s can overflow it as `socket_full`.
- A slow link that answers heartbeats, and builds a backlog of 256 MiB, is `queue_full`. The member abstains meanwhile, but has no window gap afterwards.
- Datagrams that the network loses before the kernel mark nothing, and neither does a stopped machine whose exporters were silent in its last second.
