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
exactly. One was withheld, because five gateways had not built their sketches within either upload slot. The cause was [the checker's traffic](bugs/checker-traffic-is-a-flood.md).

## 208 faults on a release build

Commit `e90dd21f` ran with four groups of three nodes, the default sketch and detection settings, and 100,000 records a second for each of 8 members.
All 20 processes shared four cores with a compiler at idle priority. The epochs lasted 5 s, which halves the run to 38 minutes and doubles its load.

```sh
sodalis-checker run --groups 4 --namespaces --equal-groups --seed 2 --rounds group,group,group,group-and-leader --cycles 52 \
    --max-downtime-ms 3000 --max-offset-ms 2500 --dir /tmp/check -- --members 8 --epoch-seconds 5
```

Each group had 49 to 57 faults, and each of the seven kinds at least once. Of the faults, 184 began in the 2.5 s after a close, and 24 in the rest of the epoch.
In 52, another group's leader was killed too.

| Figure | Value |
| --- | --- |
| Published epochs | 449 of 449 |
| Healthy members included, and not partial | 3,592 of 3,592 |
| Wrong or missing prefixes | None of 1,467,674 required and 4,706,649 forbidden ones |
| Close to result: p50, p99, maximum | 0.9 s, 3.4 s, 7.0 s |
| Repair to health of a restarted group: p50, maximum | 2.8 s, 9.6 s |

The two slowest results had one cause. A primary was killed shortly before the close, and restarted within 0.2 s. It was silent only briefly, so the triple
without it stopped again before the manifest, although the restarted group did not evaluate. The epoch then waited for the reports of a delay. A takeover now continues when its
group returns. Results of about 2 s followed a missed first upload slot, because eight gateways build their sketches on the same four cores.

## With versions in the ledger and one time estimator

These runs used release builds and the same machines and traffic. In the round `group-and-version`, three operators submit a version while the fourth group is down.
The versions changed no setting. Each started 160 s later, during other faults, so the last few of each run were only recorded. No run had a violation.

| Commit | Seed | Epoch | Group faults | With a leader's loss | Versions | Published epochs | Healthy members included | p99 | Maximum |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | ---: | ---: |
| `2c09fe02` | 5 | 5 s | 36 | 9 | 9 | 89 of 89 | 712 of 712 | 3.2 s | 3.3 s |
| `2682b1ef` | 7 | 10 s | 30 | 6 | 6 | 70 of 70 | 532 of 532 | 3.3 s | 3.3 s |
| `3885cebd` | 8 | 5 s | 104 | 26 | 13 | 218 of 218 | 1,744 of 1,744 | 2.5 s | 2.5 s |

The second run also had 12 faults of gateways. The values of `--max-downtime-ms` and `--max-offset-ms` were 2,000 and 2,000 in the first run, 1,500 and 1,200 in the second,
and 1,500 and 1,300 in the third. The slow takeover had occurred in only 2 of 208 faults, so these maxima do not prove its fix.

## Three groups

Each run had one cycle on a release build, with the default sketch and detection settings, and found no violation. All failed and withheld epochs followed faults that three groups do not tolerate.

| Commit | Seed | Rounds | Epoch | Faults of processes | Published | Withheld | Failed |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| `e90dd21f` | 3 | The default ones | 10 s | 25 | 13 | 3 | 0 |
| `e90dd21f` | 4 | The default ones of `--namespaces` | 5 s | 112 | 48 | 0 | 3 |
| `2c09fe02` | 6 | All seven optional ones, `site`, `power-loss`, `blackout` and `majority`, with two collectors a member | 5 s | 81 | 76 | 4 | 3 |

## The checker's planted bugs

All seven were caught on a debug build of `e90dd21f`, and all seven control runs passed. Two now violate another promise. With `unsynced-log` and
`empty-disk-vote`, every group forgets a decided manifest. Release 0.3.0 then sealed the epoch again without the acknowledged submissions, which violated
`Durability`. The fence now prevents that, and the epoch fails, which P1 allows. The checker reports that failure as a violation of `Tolerance`, because it
excuses a `timeout` after three receipts only if disks were lost. The script requires exactly that report.

## What the first runs found

- **Health did not include the fence.** A restarted group passed `/healthz` after 0.6 s, the checker stopped the next one, and 2 of 25 epochs
  failed, because only two groups could sign. An operator would have made the same mistake. A node is now unhealthy while its group is fenced, which takes 3 to 5 s.
- **A new leader repeated the refill.** After all groups restart, each waits 6 s for the gateways' results. Only the leader did so, and one change of
  leadership raised the recovery to 11.6 s. The first idea was to credit the new leader with the time since the restart, but gateways can upload only once two groups
  answer, so that time proves nothing. Every node now waits by itself. A new leader asks the other groups once more, because it may have been cut off as a follower.
- **The checker's window between the receipts and the seal no longer exists,** because receipts now follow the decided manifest. The rounds
  `power-loss` and `lost-copy` now keep the nodes from storing the result instead.
