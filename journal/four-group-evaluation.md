# Uploading to, and evaluating with, four groups

## Problem

Every result needed all three groups. With a fourth, any three must be able to compute the result, without a larger upload in a healthy epoch and without a new engine. No group can tell which of its two counterparts cheats or stalls, so the groups must also decide when to try other triples.

## Folding

A shard has four components. A triple XORs the one that all three hold into another, so two parties read two blobs for one engine component. `descent typical 40 1` measured the choice of that other component. Each row has three runs of an optimized debug build, on a loaded machine, in CPU milliseconds a party.

| Sharing | Before the manifest | After it | A gateway's split |
| --- | --- | --- | --- |
| Three components | 1,091, 1,254, 1,329 | 359, 375, 386 | 7.1 |
| **Four, folded into the component that the first group lacks** | 1,156, 1,181, 1,238 | 411, 413, 419 | 9.7 |
| Four, folded into the explicit component | 1,184, 1,361, 1,525 | 424, 463, 492 | 9.8 |
| Four, folded into a seed | 1,166, 1,276, 1,321 | 408, 438, 440 | 9.6 |

Folding into the explicit component gives every party two keystreams, and looked best on paper. It measured worst, probably because no party can read the explicit bytes in place any more. The fixed rule is the simplest, and no slower than the others.

The gateway chooses the explicit component, so that one of its current primaries gets only seeds. Gateways and groups can disagree on the spare for a moment, so the descriptor names that component, and the shard's id covers it.

## When to start all triples

Starting them triples each group's work, so a false report is expensive. These rules were tried in the simulation's `overload` scenario, in which healthy groups need up to 13 s for an evaluation.

| Rule | Seeds that published too little | Cause |
| --- | --- | --- |
| Any node that has idled for 2 s reports, and every node does so halfway to the deadline | 4 of 8 | The halfway report tripled an evaluation that would have finished |
| No halfway report; an idle node reports only if three times its busy time fits before the deadline | 1 of 12 | A node with one shard idles while its counterpart works on two |
| The leader judges by the group's busiest node | 1 of 16 | After a change of the spare, the old and the new primaries both evaluated |
| **The same, and a triple stops if it is deselected before the manifest** | 0 of 16 | |

The halfway report also made a slow primary the spare. A report 1 s before the deadline keeps that effect, and costs at most 1 s of extra work.

A fixed 2 s was wrong between distant groups. With round trips of 150 ms and 40 members, healthy epochs were reported one after another, because the 22 rounds after the manifest and the transfers take over 2 s. The timeout is now 25 round trips, between 2 and 4 s. It uses the second-longest round trip to the other groups, which one faulty group cannot raise. None of 5 epochs is then reported at 150 or 200 ms, and the median time to a result equals that of three groups: 4.5 and 5.5 s. If just one group is distant, reports continue until it is the spare.

Not tried: giving the primaries' first attempt priority on the cores. Its work is bounded, so that would be safe, and it would make a false report nearly free.

## Time to a result

These are virtual times from the start of the uploads, with six members, round trips of 20 ms and a small layout (`data_plane/four_groups.rs`, with the first of the rules above). A healthy epoch takes 0.26 s.

| One primary | Time |
| --- | --- |
| Alters an announcement, gate, proof or opening | 0.35 to 0.38 s if two groups see a failed check, else 2.3 s |
| Withholds its messages, sends each one 0.9 s late, or restarts its attempts | 2.3 s |
| Accepts no submission | 0.81 s |
| Loses power before the result | 0.94 to 1.14 s |

Reporting a failed check at once, instead of waiting for the idle timeout, gains the 2 s in the first row.

## Removing each mechanism

| Removed | Tests of `four_groups.rs` that failed |
| --- | --- |
| Withholding the caller's missing component in a fetch | 1 |
| Aborting only after all triples have failed | 1 |
| The leader's delay report | 6 |
| The upload to the spare | 4 |
| Checking each fetched component by itself | None: the check of the whole shard refuses it, and a later round succeeded |

## Takeover

These are virtual times from the close, with 15 members on three nodes a group (`--test fault_latency four_groups`). The next epoch takes 1.1 s in each case.

| A primary | Time |
| --- | ---: |
| Is killed during the uploads, and returns after 0.7 s | 1.7 s |
| Is killed during the evaluation | 2.2 s |
| Is paused during the uploads | 2.4 s |
| Is cut off just before the result | 2.8 s |

Two causes of slower takeovers were found on real processes, and are fixed.

- A gateway decided at the start of an upload whether the spare needed it, so an upload in the late slot ignored a primary that had fallen silent meanwhile. Every upload now follows the groups' reachability.
- A primary that returned within a second stopped the triple without it, but did not evaluate either. Only the delay reports ended that, after about 7 s. The triple now continues for every epoch that had closed during the silence.

## 400 members on three nodes a group

The simulation withheld every such epoch. That was no regression: its links have 580 Mbit/s, at which the uploads and their copies alone take 10 s.
Release 0.3.0, whose upload is a tenth smaller, published its first epoch after 17.8 s without all members, and also reached the 10 s limit of the seal in the second.

| Links, with four groups | Close to result |
| --- | --- |
| 2 Gbit/s, as the sizing guide asks | 4.2 s, with all members |
| 1 Gbit/s, at first | None within 16 s |
| 1 Gbit/s, now | 8.8 s, without 39 members |

At 1 Gbit/s, each group demoted its busiest node, whose probes waited behind the shares. The moved shards then looked like a stall, which started all triples.
A node now keeps its previous link result if shares have passed the link at an acceptable rate during the probe.
The time that its gates need at 1 Gbit/s also counts as busy time. That second rule is for outbreaks, and no measured case needed it.

## Load that demotes healthy nodes

With the [large layout](compact-root.md), 400 members on starved machines took 7 s for the first epoch, and 12 to 17 s for the next four. A node's link probes
waited behind its own circuits, and it was demoted. Its shards were redone, so the other groups idled for 2 s and started all triples, whose load kept the node demoted.

The simulation shows the same demotions with 200 members, the large layout and a group that withholds its reports after the root's gates. That is the most expensive
stall, because the others do nearly all their work three times. These are virtual times for one seed (`--test fault_latency -- --ignored group_that_stalls`).

| Epoch | Close to result | Healthy nodes demoted |
| --- | ---: | --- |
| Healthy | 3.2 s | None |
| With the stall, at first | 12.2 s | One in each primary |
| With the stall, now | 11.3 s | None in the two honest primaries, which the test watches |

Two rules changed together, and were not measured separately.

- A node also keeps its previous link result if circuit messages have passed the link at an acceptable rate, or if circuits have run for half of the probe.
- The idle timeout is at least the group's busy time, up to the same 4 s. A counterpart that is half as fast then starts no further triples.

The threefold work remains. With 400 members, the simulation needed 31 GB and was stopped, so it is unknown whether such an epoch meets its deadline.
