# The promises of 0.4.0, checked with four groups

A model that did not write the product listed [the promises](../docs/internals/promises.md), audited the checker against them, and ran it. It changed no product code. Every run is listed.

## The problem

The whole-group faults had [last run](four-group-check.md) before the uploads were redesigned. The checker also ended at the results, although members act on the blocklist and the events, whose store was new too.

## The audit

| Finding | Change |
| --- | --- |
| Nothing compared a gateway's blocklist or events with the results on real processes under faults. | The rule `Blocklist` |
| Nothing checked that a final `state` stays, that `losses` explains a partial mark, or that no fault raises an alarm. | The rule `Records` |
| `host_roles`, which decide between a block and a rate limit, were ignored. | They must match the source's behaviour. |
| An outage excused `late_configuration`, which 0.4.0 never gives. | Nothing excuses it. |
| A gateway's full disk excused a partial mark, although the manual lists no such cause. | It does not. |
| Any outage of one of three groups excused a late result. The manual's P8 allowed none, while another paragraph allowed the wait for an endorsed result. | Only that wait is excused, and P8 names it. |
| The manual tolerates a slow group, and a group's wrong clocks, but no round had them. Few rounds combined two events. | Five new rounds |

The blocklist has no deadline in the manual, so the rule allows 30 s, after which an epoch is overdue. A few seconds would find more, but the test in CI would then depend on the machine's load.
Each poll still checks all older entries. The new rules are tested with synthetic histories; no bug was planted in the product for them.

One wide excuse remains. An outage excuses every absence, because the manual promises nothing about the contributors then. That hid an overload in seed 102: seven gateways
missed both upload slots while the groups repeated an evaluation on the same cores.

## Runs before the last change

Every run has 8 members, a constant flood, IPv6 sources and the default sketch, on emulated machines that share four cores. *Mixed* groups have 3 voters and 2 non-voters in a, 5 voters in c,
and 3 voters in b and d. Those runs also have a separate collector for each member, `--fault-library`, and a retention of 3 minutes. Faults are counted for each process, so one blackout is 32.

| Commit | Seed | Groups, epoch | Rounds | Faults | Published, withheld, failed | Healthy members included | Violations |
| --- | ---: | --- | --- | ---: | --- | --- | --- |
| `ec810099` | 101 | Equal, 5 s | 68 of `group` and `group-and-leader`, with the earlier checker | 221 | 148, 0, 0 | 1,184 of 1,184 | None |
| `ec810099` | 102 | Mixed, 5 s | 45 of the new rounds and `group-and-version` | 259 | 122, 1, 1 | 878 of 878 | None |
| `ec810099` | 103 | Mixed, 5 s | 40 with faults of machines, links and clocks, and outages | 276 | 89, 18, 8 | 629 of 629 | **One of `Recovery`**, and a missed window |
| `1db9e8bc` with `c99f7ea2` | 104 | Mixed, 10 s | 51 of both kinds | 388 | 91, 5, 6 | 590 of 590 | None |

- **Seed 102** ended with an error before `sodalis verify` had run, because the checker expected results older than the retention. Its history was checked afterwards.
- **In seed 103,** the groups needed 12.2 s instead of at most 10 s to become healthy after all 16 nodes had lost power. The round also missed its window for that reason. No answer was wrong.
  The groups had begun to evaluate with all triples, and their leaders changed six times without a fault. The likely cause is that 32 processes shared four cores: in the run's second power loss,
  which took 8.1 s, the cores were at most 7% idle for 5 s. No run with more cores has confirmed that. The later power losses of all nodes, with epochs of 10 s or with six cores, stayed within the limit.
- **With separate collectors,** the gateways missed their first upload slot in about four epochs of five, for the same lack of cores. So those runs mostly test the late slot, and the runs with equal groups test the first.

## The final runs

All four ran on a release build of `22500c49`, with epochs of 5 s. Other work at idle priority shared their cores. The 200 faults of a whole group were split over three runs to fit the time.

| Seed | Groups, cores | Rounds | Faults | Published, withheld, failed | Healthy members included | p50, p99 | Violations |
| ---: | --- | --- | ---: | --- | --- | --- | --- |
| 201 | Equal, 4 | 120 of `group`, 40 of `group-and-leader` | 520 | 342, 0, 0 | 2,736 of 2,736 | 1.8 s, 3.5 s | None |
| 203 | Equal, 4 | 15 and 5 of those | 65 | 47, 0, 0 | 376 of 376 | 1.8 s, 3.3 s | None |
| 204 | Equal, 6 | The same | 65 | 50, 0, 0 | 400 of 400 | 0.7 s, 2.0 s | None |
| 202 | Mixed, 6 | 80, as below | 562 | 177, 2, 14 | 1,174 of 1,174 | 1.9 s, 5.7 s | None |

```sh
sodalis-checker run --groups 4 --namespaces --equal-groups --seed 201 --rounds group,group,group,group-and-leader --cycles 40 \
    --max-downtime-ms 3000 --max-offset-ms 2500 --dir /tmp/check -- --members 8 --epoch-seconds 5
sodalis-checker run --groups 4 --namespaces --fault-library libmachine_faults.so --seed 202 --records-per-second 50000 --cycles 4 \
    --rounds all-machines,group-and-members,node-machines,degraded-group,group-and-nodes,members,all-machines,group-and-reload,power-loss,degraded-group,leaders,short-pauses,group-and-leader,all-machines,site,degraded-group,blackout,group-and-version,two-groups,wrong-clocks \
    --max-downtime-ms 3000 --max-offset-ms 2000 --dir /tmp/check -- --members 8 --epoch-seconds 5 --collectors-per-member 2 --retention 3m
```

The runs checked 1,991,378 required prefixes, 6,445,679 forbidden ones, and 9,914 answers of blocklists and events. In seed 202, the faults formed 88 overlapping sets, of which 12 were outages.
Its failed epochs all lay in those. The column of healthy members leaves the outages out.

The gateways missed their first upload slot in 39% of the epochs of seed 201, against 12% in seed 101 on the same four cores, and 3% in seed 204 on six. That explains the medians.
The machine was busier than for seed 101, but no comparison under equal load has excluded a slower build.
