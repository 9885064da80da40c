# The invariants of the seal

## Problem

Each earlier change of the seal fixed one of these invariants and broke another:

1. No result lacks a healthy member after an outage or a general overload.
2. A minority of slow members fails no epoch.
3. Every epoch has an entry within 30 s.

The third holds whatever the seal does, because a group endorses an abort 20 s after the close. The first two conflict whenever a member is missing, so the group must find out whose fault that is.

## What shows the groups' fault

| Evidence | Why no minority of the members can produce it | The group |
| --- | --- | --- |
| An outage of two groups | It concerns only the groups' reports. | Waits until a quorum has worked for 10 s, and then as after a failover |
| Most started uploads are incomplete | It needs the majority. | Waits. After 10 s it aborts the next epoch, and awaits every recent contributor that is still uploading. |
| A node has had standby copies in progress for over 250 ms | A link with enough capacity copies one member's shards sooner. | Counts that as an arrival |
| A *failover*: a node, the leader or a group was lost since the close | Only the groups' probes count. | Waits as long again as most uploads took |

Without any of these, the nodes have no work that the last members could be waiting for. If they had been the bottleneck, they would complete the remaining uploads at least at the mean rate so far.
So the group waits until the next certificate is due at that rate, plus 2 s or a quarter of the majority's time. That pause takes at most half of the time until the endorsement deadline.

## What no rule achieves

- **Any wait fails some epoch.** If the others' uploads and the evaluation take 19.9 s, a wait of 0.2 s for one member fails the epoch, and no wait leaves out a healthy member that is 0.2 s behind.
  Both runs look the same until the seal. The rule leaves the evaluation half of the remaining time.
- **So one invariant must yield for a late member.** While most uploads end within 10 s, that is the first, beyond the pause above. If most need longer, it is the second: every second epoch fails anyway, and a result without a healthy member can show what it reported.
  A member that two such failed epochs lack no longer counts as a recent contributor.
- **A minority that keeps the majority's rate is a queue.** Nodes that complete one upload in each 100 ms look the same as members that deliver one in each 100 ms. The first invariant demands the wait.
  So `k` of `n` members can lengthen the others' time by the factor `n / (n - k)`, which is under 2.
- **A failover beside slow members.** They look like members whose uploads are being repeated, and get the longer wait. One alone still leaves the evaluation half of the remaining time.
  Several can fail that epoch and the next. That takes a fault of the groups, a load, and members that were in the last result.

## Rejected

| Option | Why not |
| --- | --- |
| Move the endorsement deadline by the time of the wait | The failure's agreement needs the last 10 s on starved nodes, and the shares' lifetime follows that deadline. Not built. |
| Reserve twice the last evaluation's time | A new leader has no measurement, and an evaluation beside the next uploads takes 4 to 9 s instead of 0.8 s. Not built. |
| The majority's rate alone | Built. At 70 Mbit/s, one of 8 seeds sealed 21 of 30 members: their shards had arrived, but the standby copies end in bursts that are 3 s apart. |
| No longer wait after the 10 s that follow an outage | Built. With member links of 12 Mbit/s, 2 of 48 outages left out up to four members, whose repeated uploads shared their links with the next epoch's. |
| The short pause also if most uploads need over 10 s | Built. An independent model limited the members' traffic to real nodes, but not the copies, and results lacked members. On that busy machine most of those had missed their slots, but in a rerun one had not. |
| Half of the remaining time for the last members, whatever their rate | Built. With node links of 36 Mbit/s, three slow members of 12 then failed an epoch. |
| A copy backlog only as a reason for the longer wait | Built. One of 15 losses of a primary left out one member, by 0.2 s. |

## Tests

`seal_invariants.rs` in `sodalis-simulation` checks all three invariants. Its grid has both numbers of groups, loads on the members' and on the nodes' links, slow evaluations, up to five slow members of 12, and outages.
The simulation limits only whole machines, and its links are fair, so it cannot show how far TCP's losses spread the last uploads. The next section measures that. `seal_arrivals.rs` in `sodalis-protocol` has the exact times.

## On real links, against release 0.4.0

Four groups and 10 healthy members ran as real processes with the default layout and timing. Only the members' packets to each node shared a limit, as on a site's uplink, so no copy backlog showed the load.
Each run had five epochs at each rate, on four cores that lost 2% to 30% of their time to the hypervisor. The cells count the epochs that lack a member, the failed ones, and all.

| Rate to a node, and the usual time to a result | Release 0.4.0 | The wait as long again as the majority's (be0565dd) | This rule |
| --- | --- | --- | --- |
| 20 Mbit/s, 7 s | 5, 0, 10 | 0, 0, 5 | 0, 0, 10 |
| 15 Mbit/s, 9 s | 2, 0, 10 | 0, 0, 5 | 0, 0, 10 |
| 11 Mbit/s, 10 to 16 s | 10, 0, 10 | 0, 3, 5 | 2, 0, 10 |

Release 0.4.0 left out up to six members of an epoch, and withheld four epochs. In one of those, all gateways had missed their slots. This rule left out one member once, and two once.
So it is far better for healthy members than the release. The longer wait left out nobody, but failed epochs instead, and lets one slow member do so. The rule stays, and so does its known issue.

## An open lead

In one run of an independent model, all nodes had links of 35 Mbit/s, and a published epoch lacked 3 of 10 healthy members. The epoch two before it was still unsealed at its deadline.
Until that failure was final, 1.2 s after the close, the groups therefore [refused the uploads](bugs/submissions-for-future-epochs.md) as not open yet, and the gateways' retries started them at different times.
The logs do not show when the majority ended, so it is not known whether that refusal or the full links put those three behind. It was not repeated, and nothing was changed.
