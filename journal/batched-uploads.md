# Batched uploads

## Problem

A group's calls grew with members times shards: one upload and one standby copy for each. Every member also cost a check at each node and two proposals. With 400 members that was about 38,000 calls an epoch, at about 0.2 ms each. A configuration with over 1,000 members was refused.

## Design

A gateway sends the shards that are due together in one call to each node. Between nodes, one queue ([`batches.rs`](../crates/sodalis-aggregator/src/ingest/batches.rs)) collects the items of a tick. The tick is 3 ms with 40 members and 50 ms from 416 on, and falls at the same instant on all nodes.

| Batch | Why it delays no other member |
| --- | --- |
| Standby copies for one node, up to 2 MiB | They leave in order, with 6 MiB in flight. |
| Checks for one evaluator | The response leaves at most three ticks after the first check has finished. The others are asked again. |
| `Accept` and `Certify` records | The certificates are verified in one job, and an invalid one fails only itself. |

The logic for one shard or submission did not change, so the fault tests needed only the new message types. A node also caches the placement for each roster, and a standby no longer hashes what its own group has checked.

## Results

The simulation counts the calls exactly. This is group a's epoch with 400 members, the default layout, four groups of three nodes, and links of 2 Gbit/s. Each row is the effect of one change.

| Calls | Before | After |
| --- | ---: | ---: |
| Standby copies | 22,303 | 633 |
| Checks | 1,698 | 397 |
| Proposals to the leader | 552 | 65 |
| Raft appends | 457 | 357 |
| All that the group makes | 27,766 | 4,230 |
| Its responses to uploads, kB | 1,673 | 260 |
| Close to result, s | 4.19 | 4.29 |

The ticks cost 0.1 s. Of the copies before, 13,600 were needed and the rest were hedges.

**A gain in CPU time was not shown.** Twelve nodes and the `upload_load` example shared four cores of a machine with a load average above 100. With 400 members, both versions overloaded them and left members out or missed receipts. With 200 members, whose turns were spread over 4 s, each version ran once for two epochs:

| A primary group | Before | After |
| --- | --- | --- |
| CPU-seconds | 7.6, 8.5 | 9.0, 8.1 |
| Context switches | 39,000, 38,000 | 28,000, 29,000 |
| Placement, share of one epoch's profile | 0.7% | Not visible |
| Hashing on the bulk threads | 3.5% | 2.0% |
| Zeroing of fresh pages in the kernel | 4% | 16% |
| Signatures | 0.8% | 0.8% |

Both builds still had jemalloc's decay of 60 s, which [purges reused pages too](allocator.md). That run also had only one or two members in a tick.

Later runs of the same load set jemalloc's options at the start. Each run has two epochs, and the first two rows alternated.

| Build and options | CPU-seconds | Resident memory of a group, GB |
| --- | --- | ---: |
| Before, decay of 900 s | 7.6, 7.0; 7.3, 8.1 | 1.9 to 2.0 |
| After, decay of 900 s | 6.7, 8.0; 6.8, 9.2 | 1.4 to 1.5 |
| After, decay of 60 s | 5.7, 6.4 | 1.3 |
| After, decay of 900 s and 8 arenas | 6.3, 6.3 | 2.5 to 2.6 |

Equal runs differ by more than the builds do, and the short decay was no worse here, so the fresh pages remain unexplained. Only the context switches and the memory fell clearly, each by over a quarter. More arenas cost memory for no clear gain, so the options stayed. Copies and zeroing in user space are 7% of the profile, and were not changed.

## Overloaded links

With 30 members and nodes at 115 Mbit/s, the simulation sealed after 10 s and left members out. Two causes added up.

- **The seal deadline cut off the tail.** A group stopped waiting once a tenth of the members were missing. It now waits while certificates arrive less than a quarter of the deadline apart, until `max_seal_deadline_ms`. One absent member still costs 3 s. Colluding members can add 0.75 s each.
- **Hedges added to the backlog.** Hundreds of gateways' connections leave a standby copy little of the link, so after 1 s a third node got it too. The hedge now waits until the epoch's transfers have been idle for 1 s. Scaling its delay by the members came first, and did nothing for 30 members on slow links.

That case now seals after 5.4 s with all members. At 70 Mbit/s the bytes need over 10 s, and members are still left out.

A seed of the scenario `shared-cores` then lost two members by 0.2 s. Two groups demoted a slow node 2.4 s after the close, and the gateways' shards reached its successors just after the deadline. A demotion now extends the wait as a certificate does. A node's death does not, because that would add to the wait for an absent member after every lost leader.

On separate machines, over half of 400 gateways uploaded to the spare without a fault, because the primaries' backlogs differed by over 0.5 s. That delay now grows to 1.2 s. A large consortium's durable copies, which added 300 MB of writes to an overloaded evaluation, now wait while the evaluation advances. Neither effect was measured by itself.

## A group that returns

A gateway kept sending the shards of every open epoch to a group that refused connections. When the group returned, its nodes received them while they were catching up, refused them, and got them again.
With three open epochs, a test of wrong clocks reached 402% of a healthy epoch's bytes, against a limit of 400%. After three failed polls, a shard whose connection fails now waits for a successful poll.

## What gave way above 1,000 members

| Constant | Change |
| --- | --- |
| A poll of 2 ms a member outlasted the node's 2 s, so no poll waited for the receipt | At most 2 s |
| The delays of durable copies and of replacing a stalled evaluator passed the vote deadline | Their parts for the members end at a third and a quarter of it |
| Turns followed the largest shard, which the large layout has split | They follow a node's bytes, with the copies |
| Proposals of 2 MiB, responses with a version, the timeline, concurrent handshakes | Sized for 5,000 members |
| Each gateway polled each group's status every second during an epoch | Up to 2.6 s |

These simulated runs have four groups and links of 2 Gbit/s unless stated. Each is one seed. Every result was exact, with every member.

| Members, layout, nodes | Case | Close to result, s |
| --- | --- | --- |
| 400, default, 3 | 1 Gbit/s | 7.6 |
| 400, large, 3 | A group is killed | 3.7, 4.3 |
| 400, large, 3 | A leader is killed in each epoch | 5.2, 5.3 |
| 2,000, large with `min_reporters = 4`, 8 | Healthy; the group makes about 9,300 calls | 5.6 |

5,000 members on 8 nodes, with the default layout's bytes, exceeded the links and had their epoch withheld. A run on 16 nodes with faster links was stopped before its first result, and the large layout was not run at that size.

## Not built

| Option | Why |
| --- | --- |
| One signature over a Merkle tree of acceptances or receipts | Signatures are 0.8% of the profile. Paths would enlarge every certificate, and change the released receipt. The wake-up of a thread for each certificate is gone. |
| A bitmap of members in an entry, instead of their submission ids | `submission_ids` is a released field of every result, which `verify` and a gateway's audit of its receipts use. Entries are 6.6 MB of the 1,290 MB that a group sends with 400 members. **They still grow with the square of the members:** by calculation 160 MB with 2,000, and 0.7 GB a day on each gateway's disk. |
| More control threads | A header's work at the other nodes is now an item of a batch. The thread still takes 30% of a group's time in the run above, with a flat profile. |
| One call for each node in a small consortium | Up to 40 members, each shard still leaves in its own slot, so that the links fill from the first one. Waiting for the last slot would cost up to 0.1 s of a result. |
| [Parity](parity.md) | A node's loss would cost more. |
