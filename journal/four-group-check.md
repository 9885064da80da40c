# Four groups in the configuration, and on real processes

## The problem

One type, `GroupId`, meant an operator, a signer and a position in the computation, and about 100 files assumed three of them.
`PerGroup {a, b, c}` was also part of signed configurations and of Raft snapshots.

## Options for the types

| Option | Verdict |
| --- | --- |
| A map from group to value | Every lookup can fail, including those for `a` to `c`, which every consortium has. |
| The number of groups as a type parameter | It would spread to every type that holds a configuration, and a binary learns the number only from a file. |
| **An optional fourth field, a `GroupSet` from the configuration, and a `Triple` for positions** | Chosen. The text formats of three groups stay as they were. The binary encoding gains a byte, so the old one is frozen in `version2`. |

A default `PerGroup` has four values, so that local state can be indexed by any group. That has a cost: the gateway's status iterated over
such a value, and would have reported a group `d` as unreachable in a consortium of three. State that is shown or counted is now built from the configuration.

## Whole-group faults on real processes

The checker ran 16 nodes and 8 gateways in network namespaces on four shared cores, with a debug build, a small sketch and epochs of 2 s.
It injected 104 faults of a whole group: kills, stops, pauses, partitions, power losses, and old or empty disks. In 26 of them it also killed another group's leader.

| Figure | Value |
| --- | --- |
| Published epochs | 323 of 323 |
| Healthy members included | 2,584 of 2,584 |
| Wrong or missing prefixes | None of 421,950 |
| Close to result: p50, p99, maximum | 0.6 s, 3.4 s, 4.4 s |
| Violations | Three healthy members were marked as partial in one epoch, and their gateways logged a lack of CPU time. |

In most of the results that took over 3 s, the next fault began while the epoch was still open. Eight isolated partitions during the upload
took 0.4 to 2.9 s. In the two slowest, gateways had missed their first upload slot. They then still waited 0.5 s for the silent primary
before they uploaded to the spare.

A run with the default sketch and epochs of 10 s had 10 such faults, and shared its four cores with a test suite. Of its 19 epochs, 18 were published
exactly. One was withheld, because five gateways had not built their sketches within either upload slot. That run has not been repeated on idle cores.

## What the first runs found

- **Health did not include the fence.** A restarted group passed `/healthz` after 0.6 s, the checker stopped the next one, and 2 of 25 epochs
  failed, because only two groups could sign. An operator would have made the same mistake. A node is now unhealthy while its group is fenced, which takes 3 to 5 s.
- **A new leader repeated the refill.** After all groups restart, each waits 6 s for the gateways' results. Only the leader did so, and one change of
  leadership raised the recovery to 11.6 s. The first idea was to credit the new leader with the time since the restart, but gateways can upload only once two groups
  answer, so that time proves nothing. Every node now waits by itself. A new leader asks the other groups once more, because it may have been cut off as a follower.
- **The checker's window between the receipts and the seal no longer exists,** because receipts now follow the decided manifest. The rounds
  `power-loss` and `lost-copy` now keep the nodes from storing the result instead.
