# jemalloc instead of mimalloc

## Problem

Resident memory [grew under faults](bugs/memory-growth.md) although the live heap did not, and no setting of mimalloc had stopped that. A gateway that listed a million hosts also peaked at 1.8 GiB before its list was full, which leaves no room for the firewall's sets in 2 GiB.

## Options

The first column is from `resident-memory-grows.py`, which pauses nodes and gateways for two minutes. The second is from the botnet benchmark with 1M bots, at its 42nd epoch. Each figure is from one run.

| Allocator | A node's MiB, before and after the faults | The gateway's MiB, resident and peak |
| --- | --- | --- |
| mimalloc, which keeps freed pages for four hours | 179, 256 | 1,643 and 1,823 at epoch 36 |
| The same, but blocks of 40 MiB or more go to the system's allocator, and a selection copies no list | | 1,645 and 1,862 at epoch 44 |
| jemalloc with its defaults | 139, 137 | 1,204 and 1,692 |
| **jemalloc with one arena, huge pages and a decay of 60 s, and a selection copies no list** | 116, 126 | 1,299 and 1,448 |

A heap profile showed that a few vectors of 100 to 320 MiB are most of the live heap: the pending address history, the list, and a copy of the list from which an output selected its strongest entries. We guessed that retaining such blocks caused the waste, and wrote the second option. It gained nothing. Where mimalloc's surplus lies was not found.

jemalloc's default returns a freed page within 10 s, which is just before the next epoch needs it. Several arenas would also defeat the gateway's [reserve](gateway-memory.md), which one thread writes for the others. Those options were chosen by reasoning, and not measured one by one.

## Cost

These are three alternating runs of `sodalis benchmark --members 40 --epochs 6 --seed 28001 --groups 4` on 32 cores. All results were exact, with all members.

| | mimalloc | jemalloc |
| --- | --- | --- |
| Close to result, p99, ms | 685, 671, 847 | 733, 909, 731 |
| A group's CPU-seconds in an epoch | 2.94, 2.89, 3.37 | 3.13, 3.58, 3.18 |

So jemalloc costs about 7% of both. Memory decided it. The chosen options still grew by 9% in those two minutes, and no soak of hours has run. The build also needs `make`. The examples that time single crates still use mimalloc.

## The decay time

We assumed that a page which every epoch reuses never decays. It does: jemalloc samples only the number of free pages, so it cannot tell them from pages that lay idle.
With a decay of 60 s, an idle gateway's compute threads took 64 to 98 ms an epoch, nearly all in the kernel, which zeroed the heap reserve again. With no decay they took 6 ms.
The decay is now 15 minutes, so that memory still returns after an outbreak.

## Growth under pauses

With that decay, pauses raised the nodes' resident memory by a third, and one run suggested a leak. To tell the two apart, the groups of one cluster got different
options, and the same node of each group was paused for 0.3 to 5 s after almost every close. It had 6 members and epochs of 4 s, and shared four cores with a compiler.
Each figure is the sum of a group's three nodes in MiB, from samples every 100 ms in periods of 30 s. This is one run of `ec810099`.

| Options | Figure | Before the pauses | Minute 1 of them | 2 | 3 | 4 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Purging at once, and no huge pages | Least | 164 | 154 | 144 | 154 | 162 |
| | Most | 338 | 489 | 504 | 539 | 403 |
| The product's | Most | 471 | 668 | 782 | 784 | 822 |
| The same with `lg_extent_max_active_fit:63` | Most | 395 | 662 | 648 | 687 | 696 |

So nothing leaks: between two epochs a node holds as much as before. What rises is the peak. A node evaluates the shards of a paused one, and may hold two epochs
at once. The supervisor bounds both. jemalloc then keeps that peak, and about half as much again, until it decays.

| Option | Verdict |
| --- | --- |
| `lg_extent_max_active_fit:63`, so that small requests may split large free blocks | Its group grew by the same factor. The lower start may come from that group's shards. Not adopted. |
| A shorter decay for nodes | It would release the peak sooner, and every fault would then write new pages while it is late already. Not measured. |
| Writing the peak's pages at the start | The curve would be flat only because it started at its end. |
| **Keeping the peak** | Chosen. [The soak test](three-group-check.md#the-soak-test) shows where it levels off. |
