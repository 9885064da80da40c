# The second copy of a share

In 0.1.0 a group accepted a submission once two nodes had fsynced each shard. The copy was half of a
group's upload intake, and the seal waited for the slowest one.

| Design | The seal needs | A receipt needs |
| --- | --- | --- |
| Copy first | Each shard in the memory of two nodes | Two fsynced copies |
| **Copy on a stall** | Each shard in its evaluator's memory | The final entry, or two fsynced copies |

Both were built. 0.2.0 chose the second, and [the product has since returned to the first](bugs/lost-shares.md). In the second, the
gateway is the second copy until it has its receipts, and each component also has a holder in another group.

## Latency and cost

40 members at 120M records/s on 3 groups of 8 four-core machines, in this order on the same machines.
The runs are short, so p99 is the worst epoch. Bytes are for a group and epoch.

| Design | p50, ms | p99, ms | CPU-seconds | Received, MB |
| --- | ---: | ---: | ---: | ---: |
| Copy first | 1,282 | 1,454 | 3.81 | 321 |
| Copy on a stall | 888 | 1,000 | 3.45 | 230 |
| Copy on a stall | 867 | 1,093 | 3.83 | 232 |
| Copy first | 1,112 | 1,227 | 3.89 | 317 |
| Copy on a stall | 987 | 1,113 | 3.86 | 234 |
| Copy first | 1,103 | 1,227 | 4.03 | 319 |

The copy delays the manifest by 290 ms, of which early root gates win back about half.

## Failed epochs

| Fault between the `Accept` and the receipt | Copy on a stall |
| --- | --- |
| One node of every group | The gateways send the same bytes again |
| A gateway, and its shard's evaluator in one group | The other groups supply the components |
| A gateway, and its shard is lost or missing in two groups | **The epoch fails** as `lost_shares`, unless the gateway returns within 8 s |

The window runs from 0.3 s after the close to the final entry, about 0.9 s. Copy first survives the last
case by construction. It was not run under the fault mix, so that side of the comparison is reasoned.

In the simulation, 4 of 1,092 epochs failed this way in the scenario that combines node and gateway faults,
and none in 900 seeds of the standard mix. The checker's overlapping faults caused 1 in 75 epochs on separate
machines, and 2 in 42 on emulated ones. The failure is signed and visible, no acknowledged submission is
lost, and the next epoch's scan window still holds the scanners. That was judged cheaper than 0.1 to 0.4 s
in every epoch.

## When copies start

Copies "at low priority" in every epoch would share the links with the gates, and TCP has no priorities
across connections. So they start only when the epoch stalls: 1 s without a manifest, or 3 s with one.

- 0.6 s was too short. A gateway in the late slot made every node copy while that gateway uploaded.
- A fixed 3 s was too short at 400 members, where a healthy epoch takes about that long. The copies doubled the
  intake of an epoch that was already slow. The delay now grows by 12 ms a member.

## Cheaper copies

The agreement of 0.4.0 and its larger upload left two simulated latency tests without margin. The uploads and their copies already filled the links, and the
evaluation had no round to spare, so only the bytes before the manifest could shrink. Times are virtual, with three groups of three nodes at 580 Mbit/s.

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| Among three groups, a certificate needs only one of the two groups with the explicit component. Each sends the copies for half of its members first. | A healthy epoch of 10 members | 1,000 ms | 955 ms |
| That, and a gateway no longer resends an accepted shard to its standby | The worst of 12 losses of a leader, 15 members | 1,990 ms | 1,880 ms |
| A durable copy names the shard that the standby has in memory, and does not send it again | See [the faulty group](agreement.md#a-faulty-group-on-real-nodes) | | |

A deferred copy starts as soon as the urgent ones have ended or stalled, so a faulty group delays no certificate by more than 0.2 s.

Among four groups, one holder of the explicit component could omit its copy, because every certificate includes a second holder. That would save a quarter of
a primary's received bytes. It was not built, because shares would no longer survive the loss of a group, a node and a gateway together.
