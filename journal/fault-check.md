# The independent fault check

The simulation shares code and assumptions with the product. `sodalis-checker` was written from the
requirements, the design notes, `docs/` and the binary's answers, without reading the implementation.
[Its README](../crates/sodalis-checker/README.md) says what it checks.

## Design

- A result shows only bands, so a checker cannot count one member's contribution directly. Marker
  sources make it visible: triples vanish when a contribution is lost, and pairs appear when it is
  doubled. Markers belong to one epoch, so a moved contribution shows too.
- Skipping the epochs with a gateway fault would have skipped most of them. Each prefix has a lower
  and an upper bound on its votes instead. They differed on release for 2.3% of the prefixes in run 1,
  1.0% in run 2 and 7.3% in run 3.
- A node counts as faulty until its `/healthz` succeeds, and only two faulty nodes of one group at
  the same instant excuse a failed epoch. That is lenient for a group of 5 voters and for non-voters,
  but the single-node phases never had two.
- Wrong guess: most faults of run 1 were aimed at 0.4 to 1.6 s after the close, but results took
  about 3 s, so few hit the vote. Later runs use 0.4 to 3.2 s.

## Planted bugs

At first only mutations of a recorded history tested the checker. Six patches now plant the bugs in
the product; [the checker's documentation](../crates/sodalis-checker/README.md#planted-bugs) lists them. Their author had read the
implementation, and also wrote the three new rounds and the `lost_shares` check. Those use only
documented settings, metrics and answers.

- Patches, not a Cargo feature or an environment variable, so that no build of the repository can
  contain a bug. They go stale instead: one did within minutes, so CI checks that they apply.
- An acknowledged submission is at risk only until its result, for under a second. The rounds kill a
  gateway, for which the seal waits 10 s, and inject their faults in that time.
- Unsynced shares fail the epoch, which P1 allows and an outage excuses, so no existing check applied.
  P1 also says that the submission is durable, so `lost_shares` without a lost disk is now a violation.
- Wrong guess: any voter could be the one that misses the receipts in `lost-copy`. When it was the
  leader, the others advanced the term, and the bug later stopped that group on a debug assertion of
  openraft. The checker reported `Recovery` and `Tolerance`, but no lost submission. The round now
  chooses a follower. An election that load causes can still have that effect.

Each bug was caught in 4 of 4 runs, with the expected promise, and all 24 runs without a bug passed:
three passes at `59a9ab5` and one at `4b8fbf6`, on 3 cores of a loaded machine. One further run of
`skipped-epoch` aborted because the machine's disk was full, and was repeated. The bugs were not tried
in a single group.

## Separate machines

13 aggregator machines with 2 cores: group a with 3 voters and 2 non-voters, b with 3 voters, and c
with 5 voters. 8 machines with 4 cores ran 5 gateways and one agent each. The round trip between the
three sites was 20 ms, and each site had one group and some gateways. The machines were virtual, and
their traffic went through tunnels that use the same cores.

40 members used the default layout and timing. Each received 300,000 records a second (a tenth of
the required rate), from a pool of 30,000 scanners plus the markers. Most rounds hit one node in
each group at once, for 0.2 to 14 s. A fault of a machine with 5 gateways counts once.

| Run | Commit, seed | Faults | Group outages | Epochs published, withheld, failed | Healthy members included | Their close to result: p50, p99 | Violations |
| --- | --- | ---: | ---: | --- | --- | --- | --- |
| 1 | `d11984f`, 101 | 151 | 6 | 67, 0, 6 | 2,113 of 2,113 | 3.3 s, 6.3 s | 4: finding 1 |
| 2 | `5fc2ade`, 102 | 89 | 0 | 72, 0, 0 | 2,835 of 2,835 | 3.3 s, 12.6 s | 0 |
| 3 | `e9106cd`, 103 | 103 | 5 | 41, 1, 2 | 1,323 of 1,323 | 2.9 s, 12.0 s | 0 |
| 4 | `867b15a`, 104 | 308 | 6 | 77, 2, 8 | 2,426 of 2,426 | 4.4 s, 7.4 s | 0 |
| 5 | `bc2f7ed`, 106 | 232 | 4 | 60, 0, 3 | 1,965 of 1,965 | 3.2 s, 6.7 s | 0 |
| 6 | `a4dde56`, 107 | 364 | 6 | 114, 1, 2 | 3,860 of 3,860 | 3.1 s, 11.4 s | 1: finding 8; 0 by [the replaced rule](#the-replaced-rule); 3 by [the last one](#the-three-missing-records) |

The members and latencies are those outside group outages. Every failed epoch was in one. Each
withheld epoch followed a power loss of all 21 machines.

Run 4 had 199 faults on nodes and 109 on gateways, in 14 minutes. Three outages were majority losses,
and two were power losses of all machines, which count as 42 faults. No machine was destroyed. Gateway
faults overlapped more than before, so the bounds differed for 11% of the prefixes. The sixth outage was
a mistake: two sites were set up 14 and 42 s after the start. It was entered in the history before any
result was checked, failed two epochs, and is not counted as a fault. See finding 7.

The same commit also ran 40 members on one 32-core machine (`sodalis-checker run --seed 105 --cycles 4`):
55 node faults, 152 gateway faults (144 of them in 4 mass kills), 4 majority losses, and no violation.

Recovery is the time from the repair until `/healthz` succeeds, here over runs 1 to 3.

| Fault | On nodes | Recovery: p50 / max, ms | On gateways | Recovery: p50 / max, ms |
| --- | ---: | ---: | ---: | ---: |
| Kill | 22 | 752 / 2,505 | 21 | 139 / 286 |
| Leader kill | 39 | 441 / 1,524 | 0 | |
| Pause | 18 | 15 / 59 | 10 | 4 / 11 |
| Old disk | 15 | 822 / 1,437 | 7 | 167 / 194 |
| Empty disk | 14 | 656 / 7,146 | 12 | 151 / 210 |
| Corrupt disk | 13 | 781 / 978 | 5 | 200 / 212 |
| Full disk | 12 | 1 / 5 | 13 | 4 / 12 |
| Power loss | 49 | 795 / 2,535 | 9 | 1,066 / 2,115 |
| Destroyed and replaced | 2 | 676 / 1,146 | 0 | |
| Clock jump of an hour | 14 | 1 / 11 | 8 | 4 / 15 |
| Slow disk: 20 IOPS, 5 MiB/s | 6 | | 1 | |
| Two-way partition | 17 | | 1 | |
| One-way partition | 26 | | 0 | |
| Cut off from one group | 0 | | 9 | |

From a majority's return to the next published result took at most 4.5 s in run 1. In run 3 the
median was 3.0 s, and the maximum 10.6 s.

### Runs 5 and 6

Both applied `deploy/60-sodalis.conf`. Run 5 ended after 10 minutes, before its power losses,
partitions, slow disks and replacements, because a newer commit replaced the one under test. Run 6 is
the last complete check, and took 20 minutes; [a later section](#recovery-times-of-release-010)
has its recovery times. Two later code changes were in no run: `82e486b`, which changes how nodes poll
for configuration versions, and the help text in `c40dca0`.

| Fault in run 6 | On nodes | On gateways |
| --- | ---: | ---: |
| Kill, and kill of the leader | 14, 30 | 26 |
| Pause | 10 | 14 |
| Old, empty and corrupt disk | 11, 13, 12 | 7, 9, 15 |
| Full disk | 12 | 13 |
| Slow disk | 12 | 3 |
| Power loss | 66 | 22 |
| Destroyed and replaced | 3 | 0 |
| Clock jump of an hour | 7 | 20 |
| Two-way and one-way partition | 12, 30 | 0 |
| Cut off from one group | 0 | 3 |
| Total | 232 | 132 |

- Three outages were majority losses, one in each group. One was a power loss of a whole site, and two
  were power losses of all machines. Those three count as 48 faults.
- One voter of each group was destroyed within 3 s, and they were away for 41 to 115 s.
- The second power loss of all machines came 1 to 2.6 s after a close. That epoch was published with all
  40 members, 13.8 s after its close.
- Of the 27 rounds of power losses and partitions of single nodes, 18 began 2.3 to 4.6 s after the close,
  later than planned. An undisturbed result takes about 2.3 s, so most of those missed the evaluation.
- 4.5M prefixes had to be released and were, and 4.2M had to stay secret and did. The bounds differed for
  another 0.6M, 6.5% of all.
- Afterwards `sodalis verify` accepted the whole ledger of each of the 40 gateways, and none had an alarm.
- Two gateways kept the default `compute_niceness`, and busy loops ran beside them around some closes.
  That made 26 sketches late in run 5 and 17 in run 6, and is not counted as a fault. The checker required
  the late votes in the next epoch, and allowed repeated ones only where the gateway's counter had risen.
  On one machine with a 40 ms offset, a history with 28 late sketches passed, and had 18 violations once
  those events were removed.

## Emulated machines

The separate machines were no longer available, and their injector was not in the repository.
`run --namespaces` replaces both on one machine. Its author had not read the implementation.

| Need | Chosen | Not chosen |
| --- | --- | --- |
| Unsynced writes | ext4 on a loop device, stopped by the shutdown ioctl | The sync recorder keeps unsynced renames and deletions, and needs the preload |
| Packet loss and partitions | nftables on the bridge | The kernel had no netem, so there is no 20 ms round trip either |
| Cleanup | PID, mount and network namespaces that end with the checker | A signal handler would miss `SIGKILL` |
| A gateway's loopback API | The agent's threads enter its namespace | One agent for each machine would record every result 40 times |
| A slow disk | Nothing | A cgroup or a frozen file system would outlive a killed checker |

The kernel refused `tcp_congestion_control = cubic` inside a namespace, so all trials used the host's BBR,
unlike runs 5 and 6. The emulated power loss caught `unsynced-shares` and `unsynced-log` in one
`power-loss` round each, and the unpatched binary passed it.

The trials used 7 cores of a loaded machine, and 10,000 or 20,000 records a second for each member. In
undisturbed epochs, most receipts had arrived 0.9 to 1.5 s after the close. The result followed at 1.4 to
1.9 s with 20 members, and from 2.2 s with 40. Hence the default `--max-offset-ms` of 2200.

| Seed | Members | Faults | Node faults between a close and its result | Epochs published, withheld, failed | Violations |
| --- | ---: | ---: | --- | --- | --- |
| 1 | 8 | 28 | 16 of 19 | 7, 0, 0 | 0 |
| 2 | 40 | 131 | 62 of 68 | 26, 1, 3 | 0 |
| 4 | 20 | 413 | 136 of 274 | 102, 1, 3 | 1 |
| 5, at `6612405` | 40 | 243 | 128 of 134 | 51, 0, 2 | 0 |
| 6, at `ed9fb4b` | 20 | 324 | 97 of 204 | 78, 1, 1 | 0 |

Seeds 1 to 4 ran an older binary. Seed 3 only tested Ctrl-C. The violation was `Durability`: a gateway's disk
was full when it wrote the record of an acknowledged and counted submission, and the record was missing from
the final read, after later restarts. The gateway now retries that write. Seed 5 had the same failed write
and a later power loss, and the record was served. Three attempts to reproduce the violation with the older
binary, by filling the disk from 5 s before a close, failed. In the two with a restart, that write succeeded.

A second model found two weaknesses, which all these trials had. By default ext4 writes a file out when it is
renamed over another, which hid a missing fsync; the disks now use `noauto_da_alloc`. A gateway's network fault
towards one group was recorded under a kind that excuses its absence; those kinds now affect all its links.
Seed 7 then passed a `power-loss`, an `all-machines` and a `blackout` round with 40 members. By the rules of
`31d4b65`, seed 6 still passes, and seed 5 has two violations: its binary called a counted submission
`acknowledged` with fewer than three receipts, which `f90c70d` had reverted by seed 6.

### Full runs

Each had 40 members, 4 cycles and 30,000 bulk sources.

| Commit, seed | Records a second, cores | Faults, overlapping sets | Epochs published, withheld, failed | Healthy members included | Violations |
| --- | --- | --- | --- | --- | --- |
| `6477af4`, 108 | 100,000, 16 | 590, 90 | 105, 0, 2 | 3,352 of 3,352 | 0 |
| `6477af4`, 109 | 300,000, 30 | 580, 84 | 111, 1, 5 | 3,397 of 3,437 | **1**: [an outage taken for overload](overload.md#an-outage-that-was-taken-for-overload) |
| `3dc8e81`, 109 | 300,000, 20 | 580, 84 | 112, 0, 4 | 3,549 of 3,549 | 0 |

The seed fixes the faults but not their exact timing, so the third run may not have met the same race; the unit
test does. All four of its failures have the reason `timeout`. On both commits, all six planted bugs were caught,
their controls passed, and so did the 73 promises and 10,000 simulation seeds.

## Recovery times of release 0.1.0

### On separate machines

The [checker](../crates/sodalis-checker/README.md#several-machines) recorded one run of 364 faults and 117 epochs, on `a4dde56`;
**no later code has run on separate machines**. It used 13
two-core virtual machines for the nodes and 8 four-core ones for 40 gateways, with a 20 ms round trip
between the groups and 300,000 records a second for each member. Most rounds hit one node of every group
and some gateways at once.

No result was wrong or missing, and every acknowledged submission was counted once. **The checker reports
three violations**: receipts that were missing from one gateway after an old disk and a power loss. The logs
suggest that the fault injector had [restored them without a sync](#the-three-missing-records).
The rule for old disks was [replaced](#the-replaced-rule) twice after the run.

| From the repair until `/healthz` succeeds | Node: p50 | Maximum | Gateway: p50 | Maximum |
| --- | --- | --- | --- | --- |
| Kill | 0.7 s | 1.9 s | 0.2 s | 0.4 s |
| Kill of the leader | 0.5 s | 1.6 s | | |
| Pause | 10 ms | 0.8 s | 3 ms | 7 ms |
| Old, empty or corrupt disk | 0.8 s | 1.3 s | 0.2 s | 0.3 s |
| Full disk | 1 ms | 3 ms | 6 ms | 13 ms |
| Power loss | 0.9 s | 1.5 s | 0.8 s | 2.4 s |
| Replacement by a new machine | 1.2 s | 1.3 s | | |
| Two-way partition | 0.4 s | 0.7 s | | |
| One-way partition | 0.3 s | 0.7 s | | |

While every group had a majority, no epoch failed and no healthy member was left out. From the close to
the result took 3.1 s at p50 and 11.4 s at p99. The three epochs that took over 8 s each waited for
five gateways, which had lost power or were cut off from one group. After six outages of one or all
groups, the next published result came 3.4 s after the repair at p50, and at most 8.7 s after it.

### On emulated machines

The last check, of `3dc8e81`, ran on [emulated machines](../crates/sodalis-checker/README.md#emulated-machines) that shared 20 cores, without
added delay or slow disks. It had no violation.

```sh
sodalis-checker run --namespaces --dir /tmp/check --seed 109 --cycles 4 \
    --records-per-second 300000 --bulk-sources 30000 -- --members 40
```

It injected 580 faults in 84 overlapping sets; 212 were part of four power losses of everything. Of 116 epochs,
4 failed, all in group outages. Outside those, all 3,549 submissions of healthy members were included, and a
result took 3.1 s at p50 and 8.8 s at p99. A node was healthy at most 2.3 s after its repair, and the next
published result followed the repair of a group outage within 9.4 s.

## Findings

1. **A gateway on an old disk served an old `/v1/epochs/latest`** (run 1, all 4 such restarts), in
   the moment before it reached the groups. It now answers 503 until it has caught up, and the
   3 such restarts of run 3 passed.
2. **A starved cluster does not catch up.** On one 32-core machine at a load average near 190, with
   2 s epochs and lowered priority, 136 of 177 epochs failed with `timeout` (`d11984f`). Once 20 s
   behind, the cluster stayed there for up to 91 epochs, and some results took longer than 30 s. No
   answer was wrong. The logs of a similar run show four epochs in evaluation at once, and repeated
   elections. See [overload](overload.md) for the causes and fixes.
3. **The short test can fail in the same way.** Pinned to 2 cores of that machine at a load average
   above 130, one run had two `timeout` epochs. The test was not changed for it. A later run on newer
   code, on 2 cores shared with two busy loops, passed in 53 s.
4. **5 of 40 gateways cut off from one group delay an epoch to 12.5 s.** They are more than a tenth,
   so that group waits for the 10 s deadline, although the other two seals already include them.
   This breaks no promise. Not counting the members in both other seals made that group seal at
   3 s. That was reverted, because a false seal could then cancel the extension
   ([finding 16](privacy-review.md)).
5. **A node's `/healthz` stayed 200 while it was cut off** for 7 to 14 s, so recovery from a partition
   shows only in the results' latency. The fix of finding 6 applies to it.
6. **`sodalis status` exited 0 for a group without a majority** (`5cb4d2a`, one machine). 25 s after
   the leader and a follower were killed, it still printed that leader and "3 of 3 nodes live", and
   the survivor's `/healthz` was 200. At `867b15a` both failed within 2 s.
7. **Nodes of two groups stayed unhealthy until the third group first started** (run 4), for up to
   32 s, although their own group had a leader. That is intended: a node that knows no roster of
   another group cannot evaluate, and `cluster up` waits for this check. Rosters are replicated, so it
   happens only before a group's first start. The manual now says so, and a simulation test holds it.
8. **An acknowledged submission became `pending` again** (run 6, reported as `Durability`). Its gateway was
   killed 520 ms after the close, and the injector copied the data directory then. The gateway restarted,
   got three receipts, and was counted once. An old-disk fault restored that copy 571 s later. The final
   read then showed the same id without receipts, as `pending` and `included`. P1 held, and the manual
   said that receipts cannot be replaced, so the checker's rule is stricter than the promise. The product
   was not changed, and the rule was [replaced](#the-replaced-rule). The cause is inferred from the history,
   and was not reproduced. The restored gateway had asked again, but groups keep verdicts for 16 final
   epochs, and the copy was 57 old; a simulation test reproduces that. Its "not acknowledged" warning was
   false, and now says which receipts this gateway lacks and whether the submission was counted.
   - Rejected: a new receipt from a node's ledger. It would contradict that group's refusal of a submission
     that the other two accepted.
   - Built and reverted: `acknowledged` for any included submission without a known refusal. A gateway that
     was only cut off from one group then showed it with two receipts, and the checker had to give up
     "acknowledged means three receipts". That changed a common case to tidy a rare one.
9. **The late-sketch fallback departs from the required detection rules**, by which a record belongs to the
   epoch in which it arrives. Votes count in two epochs, or one epoch late, and the result does not show
   it. A submission is still counted once, and three distinct members still reported each source. Runs 5 and
   6 were judged by the behaviour that was documented then; by the required
   rules, the epochs with and after a late sketch would be wrong.

## The replaced rule

Run 6 originally reported:

```text
VIOLATION Durability, epoch 179923797: the submission of m35 went from acknowledged to pending
```

The rule was that a submission never leaves the state `acknowledged`. No gateway can meet it after its
disk is restored from before the receipts, and P1 does not promise it. The new rule excuses only the
change to `pending`, and only if that gateway's disk was restored between the two observations, from a
copy that was complete before the acknowledgement was first observed. The submission must still be
counted once, keep its id and never be refused. An acknowledgement is observed up to one poll after the
gateway has it, so a copy from within that interval is excused too.

The old check also had a gap: an acknowledged submission that was missing from the final read went
unreported. That is now a violation unless the gateway's own disk was lost, or restored in the same way.

The faults of runs 5 and 6 did not record when a copy was made, so `copy_ms` was derived afterwards, in
copies of the histories. The injector copied each data directory 5 s after the start and during each kill
of that process. The derived times are the first close, or the restart after the last kill. For m35 that
restart was 381 ms before the acknowledgement was observed. Runs 1 to 4 were not checked again.

| Violations | Old rule | New rule, with `copy_ms` | New rule, without it |
| --- | ---: | ---: | --- |
| Run 5 | 0 | 0 | 268 missing answers |
| Run 6 | 1 | 0 | The original one, and 49 missing answers |

## Further promises in the documentation

| Promise | Checked |
| --- | --- |
| Three receipts acknowledge, two refusals refuse, and two seals include a submission | Yes, without verifying the receipts' signatures |
| Three signatures on a result, two on a failure, and a hash chain | Counts and links everywhere; `sodalis verify` in run 6 and on one machine |
| The stream resumes with `Last-Event-ID`, and a returning gateway has no gaps | Yes |
| `inclusion` agrees with the result | Yes, from run 2 on |
| A late sketch's votes count in the next epoch, and its member stays a contributor | Yes, in runs 5 and 6 |
| A restarted gateway resends the same submission | Yes: no id changed |
| Scan threshold and window, SYN flood threshold, backscatter, bands, hosts, kinds, intermediate prefixes, probed ports | Yes |
| Restart with any disk and the same command line; a wrong clock has no effect; a member cut off from one group contributes | Yes |

### On one machine

The fault runs do not exercise the following. A second check, also written without reading the
implementation, ran at `867b15a` and again at `a4dde56`: the release binary, 6 members, epochs of 2 or
4 s, and its own NetFlow v5 records. The examples of `replay` and `evaluate` and the README's demo were
not repeated. Its scripts are not in the repository.

| Promise | Observed |
| --- | --- |
| `verify` accepts a gateway's saved results, and no altered ones | Held. It refused 248 single changes to the fields of a published, a withheld and a failed entry, removed, repeated, swapped and truncated lines, a duplicate key, and another consortium's file. A removed last line needs `--last-epoch`, as its help says. |
| Three receipts name the submission that the result lists | Held for all 6 members |
| All 16 flood vectors | Each was released under its name. Six near misses were not: 1 byte or 1 sampled packet below a limit, QUIC, established TCP and SYN-ACK. |
| Reserved and allowlisted sources are not reported | Held for 6 ranges and an allowlist entry, which also survived a kill |
| The default blocklist is a dry run of hosts, for 600 s | Held in the nftables, BIRD, FlowSpec and CrowdSec outputs, which were read but not loaded |
| Reflectors are only rate-limited; resolvers and root servers are never listed | Held, for one address of each of the last two |
| A failed or withheld epoch never reads as an empty list | Held. Entries kept their expiry and were marked stale. After expiry all 5 formats answered 503, three files were kept, and BIRD's routes were withdrawn. A restarting gateway answered 503, then the whole list. |
| An outsider reads nothing | A node ended the handshake without a certificate, and with a foreign one in a member's name. The member's own passed. |
| The API token and the `Host` check | 12 paths answered 401 without the token or with a wrong one, and a foreign `Host` got 403 |
| Unknown keys, lowered thresholds, a public API without a token and a readable private key are refused | Held |
| Shares and outboxes are deleted, data files are private, core dumps are off | Held |
| The upload's size does not depend on traffic | 6.980 to 6.981 MB in 3 idle and 3 `typical` epochs, status polls included |
| The scan window survives a restart (`a4dde56` only) | Held after `SIGTERM`, and after `SIGKILL` 35 s after the probes: 3 earlier and 2 new probes were reported, and 2 and 2 were not. A corrupt or deleted file was ignored. |
| A leader hands over on `SIGTERM` | A new leader after 22 to 23 ms, against 655 to 781 ms after `SIGKILL`; 3 of each |
| A new member and a group's new key take effect without a missed epoch | Held |
| A lost group is replaced, and the ledger verifies across the handover | Held. The successor needs the current `consortium.toml` to sign, which the manual did not say. |
| A backup restores into an empty data directory | The gateway started and served the same hashes |
| `status` fails unless every group has a leader | Violated, then fixed: finding 6 |
| `explain`, and the examples of `replay` and `evaluate` | Held |
| The README's demo, in a fresh clone at `5cb4d2a` | 3 results in 37 s after the build. Ctrl-C at four moments ended it within 1.8 s, and left no process or file. |

### With a reference implementation

A third check, again without reading the implementation, encoded its own flow records and implemented the
rules from the documents. It has 73 promises and 266 checks: every file format and live protocol, services and
levels, noise floors, the memory limit, separate collectors, blocklist settings and outputs, the dashboard,
voter changes, authority rotation, every command, and bad input. Its scripts are not in the repository.

Its first run passed 68 of 72. All of these are fixed:

| Finding | Cause |
| --- | --- |
| 24,000 packets a second were reported as a flood of 143,100 | A CSV's times had no seconds, so a minute fell into one epoch |
| `set-voters` and `[voters]` accepted one or two voters | Nothing required three |
| Protected addresses displaced blocklist entries | `max_entries` applied before the protection |
| An unknown protocol name, and two outputs with one path, gave no message | No check |

Three of its checks were then adapted to changed messages and to the documented `--withdraw`. On `6477af4`,
with a new seed, all 73 pass. Two of them only confirm the [disclosure](privacy-review.md#18-the-flood-rule-reveals-other-traffic)
that violates P7.

### Not checked independently

| Promise | Why not |
| --- | --- |
| P7, a malicious group or member, alarms, the limits on a member | They need a client of the internal protocol. The privacy tests have one. The [review](privacy-review.md) found that P7 does not hold against a member that sends probes. |
| The receipts' signatures | No command verifies them, and the manual does not give the signed bytes |
| A constant upload time | A client does not see when uploads start; see [upload timing](upload-timing.md) |
| Shedding under overload, and `late_configuration` | No run caused either. The checker treats them like any failure: as a violation outside a group outage. |
| Recall | Only the project's own experiments cover it |
| The systemd unit | Its author ran each role under systemd in a Debian 12 guest ([blocklist](blocklist.md)) |
| Retention, and a day's outage | The project's own soak has the first, and the simulation the second |
| The speed targets | See [performance](../docs/performance.md) |

## Review of the replaced rule

A second model checked `99a6fec`. The added copy times follow from the injector, nothing else in the
history changed, and five further mutations were reported. It found two weaknesses, which the next two sections fix:

- The rule compares the copy with the first *observed* acknowledgement, however late that observation is.
  A history in which it was moved past the copy passes, and the old rule rejected it. The rule should also
  require an unacknowledged observation near the copy's time.
- m35's records of epochs 179923794 to 179923796 are missing from its final read, although they precede the
  restored copy. Only a `corrupt_disk` fault that the restore overwrote excuses them. The likely cause,
  unverified, is that the copy was not synced before a power loss. All three submissions were counted.

### Evidence that a copy lacked the receipts

A restore now excuses lost receipts only if the copy is at most 200 ms, two polls, later than a `pending`
answer or than the upload offset, before which no receipt exists. The agent recorded only changes, so a long
`pending` left no evidence of its end. It now also records the last such poll. A copy of a killed or paused
gateway dates from the stop, because nothing can be observed until the repair.

What remains: receipts that arrive within those 200 ms before a copy, and that the product then loses, are
excused. `tests/submissions.rs` has the moved acknowledgement and both sides of each limit.

### The three missing records

The rule asked whether any disk fault followed the last answer. The promise is about what the disk holds, and
a restore replaces all of it. The rule now replays the gateway's disk faults in order: a restore discards the
faults since its copy, and brings back those before it. I added no exception for a power loss after a restore,
since that would hide a product that loses synced files.

| Violations, with `copy_ms` | Replaced rule | This rule |
| --- | ---: | --- |
| Run 5 | 0 | 0 |
| Run 6 | 0 | **3**: m35's records of 179923794 to 179923796 are missing from the final read |

The histories are unchanged, and the violations stand. The three missing records' cause is in the injector. It restored
with `rm -rf` and `cp -a`, and never synced. The copy itself was outside the directory that a power loss affects.

| m35's log | |
| --- | --- |
| 12:29:12, the start after the restore | No complaint about the stored configuration or any result body |
| 12:36:41, the start after the next power loss | The stored configuration is empty (`missing field format` at line 1, column 1). The bodies of exactly 179923794 to 179923796 fail their hash. |
| Final read | Those three records are missing. That of 179923797, which the gateway wrote itself after the restore, is there. |

So the files that `cp` wrote were lost, and none that the product wrote: it fetched the bodies from 179923797 on
again, with an fsync, and they survived both power losses. Of the 53 processes, only a4, m31 and m35 ever logged
an empty configuration, each at its first power loss after a restore. m29, m34 and c5 had that sequence without
it. The first two had a slow-disk fault in between, which flushes the cache; for c5 I have no explanation.

This is inferred from logs: the disks are gone, and the machines' documentation says that a power loss drops the
writes of about the last minute, where these were 442 s old. No record of a gateway without a disk fault is
missing in either run. `sodalis-checker run` syncs what it restores.

## The planted bugs on the last code

One more run of `planted-bugs/run.sh`, on `2fa4168` and beside a test run, **did not catch the second seal**:
its 19 epochs had no violation. It caught the double count and both missing fsyncs. The second seal needs an
upload between the seal and the finalization. The likely cause, unverified, is that the faster evaluation now
ends before the paused gateways upload, so the schedule no longer triggers the bug.

### Why the second seal was missed

The miss repeated at `0931acd`. **The bug was never triggered**: all 6 late uploads got three `late` refusals.
Four more rounds with the nodes' stage logs showed no `accept` for any of their 12 uploads.

| In those four rounds | After the close |
| --- | --- |
| The evaluation starts, so all three groups have sealed | 10,022 to 10,040 ms |
| The stragglers resume | 10,050 to 10,255 ms |
| The result reaches a gateway | 10,174 to 10,316 ms |
| The first upload can start, one offset after the resumption | 10,550 ms |

The guess was right: the window was under 300 ms long, and closed at least 230 ms before the first upload.

| Option | Verdict |
| --- | --- |
| Resume 500 ms earlier | Not tried. It aims at the same short window, and the next speedup breaks it. |
| Pause a group once it has sealed | Not tried. It races with a 150 ms evaluation, and two paused nodes are an outage, which excuses failures. |
| Block the sync of the result in the preloaded library | Chosen. A group votes only once the result is durable, so the epoch stays open. A blocked sync also proves that all three groups have sealed. It is not recorded as a fault, so it excuses nothing. |

The patch is unchanged. With it, each late upload is accepted 740 to 840 ms after the evaluation starts, the group
signs its larger set, and the gateway raises its `acknowledged_but_excluded` alarm. One round now suffices.

**A false violation on the way.** The first control with the new round failed: `Contributors`, for a scanner that
was also released as a flood source. The product was right. The sender had waited 5 s for a paused gateway's
metrics, and then sent epoch 899621739's records in epoch 899621742. Two epochs of probes are 10 or more sampled
packets to a flooded destination. The sender's requests now end within their epoch, and no check changed. A paused
gateway now also gets every epoch's records.

### The other rounds

| Bug | What depended on luck | Now |
| --- | --- | --- |
| `unsynced-shares`, `unsynced-log` | The receipts had to arrive within 3 s. One killed gateway delays the seal only with under 10 members. Two skipped closes stood for "every member is expected". | The round waits for the acknowledgements, kills more than a tenth, and requires an open epoch at the cut and healthy nodes by the seal. |
| `empty-disk-vote` | The same. The leaders were read 4 to 6 s before the close, and the 4 s for a wrong election included the restart. | The leaders are read 0.5 s before it, and their terms must not change. The 4 s start when the followers answer; the absence of an election cannot be awaited. |
| `double-count`, `skipped-epoch` | Nothing: they need no fault, only one published epoch and five consecutive ones. But `leaders` silently skipped a group without a leader. | It waits for three leaders. |

The random rounds aim at 450 to 1,200 ms after the close, and were not changed. Their hits on the evaluation and
the vote remain a matter of chance, and no run reports them.

### Results with the held windows

Three passes ran all six bugs, each with its control, on 6 cores of a loaded machine: one on `91993ce` with the new
rounds, and two with the same binaries of `93e3d6d`. Every bug was caught with the expected promise, all 18 controls
passed, and no run missed a window. The checker's later return to "acknowledged means three receipts" was in no pass.

| Violations | Pass 1 | Pass 2 | Pass 3 |
| --- | ---: | ---: | ---: |
| `second-seal` | 3 | 3 | 4 |
| `double-count` | 5 | 5 | 5 |
| `unsynced-shares` | 7 | 7 | 7 |
| `unsynced-log` | 15 | 7 | 7 |
| `skipped-epoch` | 16 | 32 | 32 |
| `empty-disk-vote` | 8 | 7 | 8 |

With the earlier library, which cannot block a sync, the `second-seal` run had no violation again. It printed
`MISSED WINDOW` three times, first for "no node began to sync the result", and exited 1. The changed `power-loss` and
`lost-copy` rounds were not run with `--namespaces`.

## Second review: the rules, the windows and the emulated machines

A model that wrote none of the checker reviewed `0931acd..f90c70d`. **No rule became weaker**, and the exceptions to
the original rule are those in the manual. It mutated run 5, and a history of 413 faults on emulated machines.

| Added violations, on emulated machines | `0931acd` | `f90c70d` | `31d4b65` |
| --- | ---: | ---: | ---: |
| 1,357 final answers are `pending`, or missing | 1,357 | 1,357 | 1,357 |
| `pending` after a power loss, or with a copy 1 ms after the acknowledgement | 1 | 1 | 1 |
| Missing after a corruption that a restore undid | 0 | 1 | 1 |
| The final answer has two receipts | 0 | 1 | 1 |
| `pending` after a restore and then an empty disk | 0 | 0 | 1 |
| No submission is ever `acknowledged`, despite three receipts | 0 | 0 | 2,026 |
| A stream repeats all results, long after a kill of its gateway | 0 | 0 | 1 |
| No input is confirmed, so every vote is optional | 0 | 0 | a missed window |

The last four gaps are older than that range, and each now has a test. Run 5 still has no violation, and run 6 its
three. The rewritten rounds record the same kinds of faults as before, and the sync stall none. The sender confirms
input by the same rule, with other timeouts; the summary counts the confirmed epochs.

| On emulated machines | Observed |
| --- | --- |
| Power loss | Unsynced new and overwritten data were lost. **A file that was renamed or truncated without an fsync survived**, because of ext4's `auto_da_alloc`. With `noauto_da_alloc` it is empty. |
| `unsynced-shares`, `unsynced-log` | Each violated `Durability` in one `power-loss` round, and in four `blackout` rounds with 2 s epochs. The controls passed. One `unsynced-shares` run also had two `overload` epochs outside an outage, on loaded cores. |
| Partition, full disk | Gateways logged unreachable groups. 10 of 13 full disks logged `ENOSPC`; the other three lasted under 1.2 s. |
| Packet loss, clock jump | Tried separately with the same rule and variables: 698 of 1,000 packets arrived at 30% loss, and the product's clock moved an hour. |
| Excuses | **A third of a gateway's partitions and packet losses affected one group, yet excused its absence.** Such a fault must be a `group_partition`. |
| Counts | Each process's fault counts, so 21 rounds were 156 faults, 63 of them in three blackouts. The summary now also counts sets of overlapping faults. |
| The host | Its interfaces, mounts, nftables rules, `/run` and `/dev/shm` were unchanged. Loop devices are shared with it during a run. |

`c4c4874` fixes both weaknesses. Those 21 rounds ran with the same changes, on a debug build with 8 members, and had no violation.

What remains:

- Any fault of a gateway but a clock jump or `group_partition` excuses its absence and its votes, even 2% packet loss.
- An fsync commits ext4's whole journal, so a missing sync of a directory is unlikely to show.
- A `blackout` hits unsynced data only by chance, so `6477af4` adds a `power-loss` round to the default cycle.
- No process restarts while its clock is wrong or its disk is full.

## Release 0.2.0: exact results

The old checker made every vote of a faulty or late gateway optional, and so accepted stale and incomplete results.
Now a full contributor's votes are required whatever its faults, and no vote may move. The sender no longer asks
the product's metrics whether records arrived. The author of these changes wrote the rules from the manual, read
the implementation for the planted bugs and the findings, and also wrote the fixes below.

| Need | Chosen | Not chosen |
| --- | --- | --- |
| See one stale vote | A marker that one member sees an epoch before two others | Markers of one epoch, which need three stale members |
| Hit the second after a close on 55 machines | Each machine runs its part of one seeded plan | A central injector, whose steps slipped by up to 13 s |
| Partitions without nftables | A route to `lo` | A `blackhole` route, which fails `connect` at once |

### Gateways and collectors, on one machine

`run --rounds members`, 9 members with two collectors each, default settings, up to four clusters on 9 cores of a
machine with a load average of up to 196. About half of the runs had emulated machines.

| Code | Seeds | Epochs | Faults | Wrong results | Other violations |
| --- | --- | ---: | ---: | ---: | ---: |
| `ee3b9d5` | 1 to 3 | 105 | 136 | 0 | 0 |
| `cf697aa` | 4 to 6 | 468 | 690 | 0 | 10, all in seed 6 |
| `02a3c5f` | 9 to 11 | 270 | 390 | 0 | 0 |

Nine of the ten came from the injector: its `syncfs` on the shared disk stalled all nodes for up to a minute. It
now syncs only the damaged directory. The tenth was a healthy gateway that missed both slots near the peak load.
Seed 3 ran without one node, which a `SIGHUP` from the shell had ended.

### Separate machines

3 groups of 5 nodes and 20 gateways with 2 cores each, and 20 collectors with one. Seed 205 had 5 voters in
a group, and the others 3. Seeds 201 and 203 were short rehearsals that mistakes in the set-up spoiled.

| Seed | Code | Faults | Epochs | Wrong results | Healthy members left out of published epochs |
| --- | --- | ---: | ---: | ---: | --- |
| 202 | `ee3b9d5` | 328 | 45 | **1** | 11 of 593 |
| 204 | The first fix, and 128 MiB prefaulted | 381 | 49 | 0 | 13 of 579 |
| 205 | The same, without the early purge | 474 | 65 | 0 | 9 of 802 |
| 206 | `02a3c5f`, `prefault_mib = 768` | 602 | 75 | 0 | 0 of 915 |

**A gateway forgot its collector.** It lost its disk while the collector was down, and was a full contributor in
the next epoch: 98 prefixes were missing. `expected_collectors` now survives the disk, and a gateway with
`collector_listen` that knows no separate collector is partial. A member with several collectors must list them,
or one that is down can still be forgotten.

**New gateways missed both slots**, mostly in their first epochs with traffic. Such a close used 1.5 s of system
time. These machines took 4 to 7 ms for each MiB that was written for the first time, against 0.5 ms afterwards.

- Wrong guess: prefaulting 128 MiB would suffice. It changed nothing, partly because mimalloc had scheduled a
  purge before its delay was raised, and returned the pages once.
- Wrong guess: the heap would be as small as under light traffic. Here a gateway had 550 to 710 MB, for ACK records
  from 100,000 sources. Why it needs so much was not investigated.
- With 768 MiB, late slots fell from 13% to 4% of the healthy submissions, and the peak rose to 1 GB. The default
  stays 128 MiB, so **the clean run did not have default settings**.

**Unacknowledged shares** failed one epoch of seed 206, and 2 of 42 in a run on emulated machines with 121 faults,
whose rounds hit gateways and all groups in the same second. Each failure came 10 to 12 s after the close.

**The three missing records did not return** with synced restores. In seeds 205 and 206, gateways ended with 57
restored receipts of the run's epochs, then lost power twice, and served them all.

All seven planted bugs were caught in two passes, the second on `ae05894`, and all 14 controls passed. A paused
gateway now abstains, so `stragglers` gets its late upload from `allow_late_upload` instead.

Not checked: code after `02a3c5f`, more than 20 members, full disks on separate machines, and growth of memory,
descriptors or disk over a long run.

## Release 0.2.0: the final check

A model that wrote none of the product read the checker's changes for [window gaps](window-gaps.md). No rule became
weaker: the set of required votes only grew. The rule against a needless mark applies only 20 minutes after the start,
a fault of the member and any node's clock jump, so only seed 304 reached it. There the marks ended 60 epochs after the start.
A fault outside the checked epochs used to count although it tested nothing, and now fails the check.

All runs had default settings and two collectors for each member.

| Code | Seed | Rounds | Members | Epochs | Faults | Violations |
| --- | --- | --- | ---: | ---: | ---: | --- |
| `7eebef9` | 301 | `members` | 9 | 35 | 60 | 0 |
| `7eebef9` | 302 | The default, on emulated machines | 9 | 35 | 126 | 0 |
| `7eebef9` | 304 | `leaders,nodes` | 6 | 140 | 390 | 0 |
| `7eebef9` | 305 | `members,all-machines,members`, on emulated machines | 12 | 63 | 125 | 0 |
| `bece722` | 310 | Separate machines | 16 | 81 | 592 | **2**, in one epoch |
| `49812d2` | 311 | `members` | 9 | 53 | 72 | 0 |
| `49812d2` | 312 | The default, on emulated machines | 9 | 33 | 126 | 0 |

Seed 303 was a rehearsal with 5 members and no separate collectors. Its processes started within its first epoch, so it reported all five as
partial without a fault. On `bece722`, all seven planted bugs were caught, and their controls passed.

### Seed 310

The 41 virtual machines were 3 groups of 3 one-core nodes, 20 ms apart, and 16 two-core gateways with a one-core collector each.
Settings were the defaults, and each member received 600,000 records a second. A result took 3.3 s at p50 and 5.1 s at p99, a
restarted node was healthy within 1.8 s, and the epoch after the power loss of all machines was withheld.

Nodes had 175 faults, gateways 235 and
collectors 182. The seeded plan ran for 600 s. Then came 80 power losses, 56 of them in those of one site and of
everything, and 24 slow faults of 12 s: 10 Mbit/s, 100 ms of delay, 20% loss and 20 IOPS. The slow faults were recorded
as healthy at their repair, which excuses the least.

- 388,253 prefixes had to be released and were, 1,021,877 had to stay secret and did, and 75,672 were uncertain.
- Of 697 healthy submissions outside outages, 691 were included. The other 6 were in the epoch that lost
  unacknowledged shares: a gateway's disk was corrupted 414 ms after the close, and each group lost a node within 1.4 s.
- **With the [heap reserve](gateway-memory.md), no healthy member missed both slots**, against 9 of 802 before. About 12% still needed the late
  slot, against 13% with 128 MiB and 4% with 768 MiB, on other machines. Gateways ended with 520 to 550 MiB.
- `sodalis verify` accepted the ledger of every gateway.

Not checked there: the fix below, 5 voters, non-voters, full disks, and replaced machines.

### Drops after a pause

Two collectors were paused for 23.8 and 23.9 s, which all but filled their sockets. They then reported 161 and 887
dropped datagrams as `socket_full`, which names nobody. Their members were full contributors, and the result lacked 14
prefixes and had a band that was too low. With those two marked as partial, the history has no violation.

Linux frees a UDP socket's buffer in quarters, so a nearly full socket starts to drop only after its reader has
resumed. The first check found no drop, and forgot the pause. A longer or a shorter pause hides the bug.

| Option | Outcome |
| --- | --- |
| Blame the pause until the socket is drained | A flood that never lets it drain would keep the member partial |
| Blame it until the datagrams from before the resumption are read | Chosen |

Five collectors at 600,000 records a second were resumed when their sockets were 99.85% full, without a drop so far. All
five members were unmarked before the fix, and partial after it.

A pause that began between a batch's reading of the clocks and its reading of the drop count still had its drops counted
as `socket_full`. [Unmarked losses](unmarked-losses.md) has that fix, and five more.

## Release 0.2.0: mixed groups, full disks and the soak

The author of these runs wrote no product code. No rule of the checker changed. Its `host` mode gained full disks, groups of
different sizes, processes that are never ended, and samples of memory, descriptors and disk.

All runs on separate machines had default settings and 45 virtual machines in three sites, 20 ms apart: 13 two-core nodes
(a with 3 voters and 2 non-voters, b with 3 voters, c with 5), and 16 two-core gateways with a one-core collector each. Each
member received 600,000 records a second.

| Code | Seed | Where | Epochs | Faults | Outcome |
| --- | --- | --- | ---: | ---: | --- |
| `3adfed6` | 320 | Emulated machines | 10 | 14 | No violation |
| `3adfed6` | 1 | One machine, a starved collector | 4 | 1 | **121 prefixes missing** |
| `757b656` | 1 | The same | 4 | 1 | No violation |
| `cfba812` | 321 | Separate machines; ended early | 28 | 253 | **Two crashes, 13 failed epochs** |
| `cfba812` | 321 | The same, with the logs on another disk | 112 | 594 | **2 wrong epochs**, and errors of the set-up |
| `3e5590d` | 322 | One machine, `members`, 8 members on 4 shared cores | 26 | 40 | **All members left out of the first epoch** |
| `c0fc67f` | 331 | Separate machines: the soak | 305 | 2,279 | All exact. **One healthy member left out of the first epoch** |
| `712cb0a` | 332 | Separate machines | 82 | 688 | No violation |

On `c0fc67f` and on `712cb0a`, all seven planted bugs were caught, and their controls passed.

### A starved collector

Reading `49812d2` showed that only one stop of 1 s counted as a pause. A collector at 3M records a second that ran for 5 ms in
every 200 overflowed as `socket_full`, and its member was a full contributor. The earlier runs had this fault, but their
300,000 records a second fit the socket for 24 s. [The fix](unmarked-losses.md) judges by CPU time.

### A log on a full disk

The logging library reported a failed write with `eprintln!`, which panics if that fails too. Node b1 aborted at a warning about
its full disk, and gateway m16 ended likewise. Nothing restarted them, so the next fault in group b ended its majority.
Emulated machines keep the logs on another file system, and so never showed it. `8d44aae` fixes it.

### A baseline from 30 ms

Gateway m15 started without a saved window, closed one epoch, was killed, and started again 30 ms before the next close. That
epoch was the second of the warm-up, so it became the baseline. In the next two, m15 voted for its 100,000 ordinary sources as a flood,
and exceeded the sketch's capacity. The results had 5 and 7 prefixes with two true reporters, and lacked 153 and 197. Only the
next fault, an empty disk, ended it.

On one machine, a kill 0.8 s before a gateway's second close reproduced it. Stopping one of two collectors for that epoch did not.
With [the fix](unmarked-losses.md#a-partial-epoch-as-the-baseline), the kill gave no violation.

### Errors of the set-up

The second run of seed 321 reported 55 more violations.

- **One partial mark without a fault.** A collector was healthy again 34 ms before a close by its own clock, which was 63 ms
  behind its gateway's. So it had started in the next epoch, and the mark was right. The collectors' clocks were 36 to 103 ms behind, and some drifted by 25 ppm.
- **54 for one replaced gateway.** The copy of its history was ten minutes old, and lacked the later submissions and faults. The replaced
  node's history was as old, so the count of faults is too low.

Later runs first corrected each clock's offset and frequency. After 20 minutes, all were within 11 ms of one machine's.

### Seed 331: the soak

```sh
sodalis-checker host --seed 331 --records-per-second 300000 --fault-seconds 10-900,1170-2940 \
    --long-lived a1,a4,b1,c1,m01,m02,m01-c1,m02-c1 ...
```

Nodes had 666 faults, gateways 928 and collectors 685, of which 165 were full disks. Outside the seeded periods came 11 slow
links and disks of 25 s, the replacement of the machines of voter c3 and gateway m12, and 57 power losses, 48 of them
in those of group b and of everything. A fault started in 274 of the epochs.

- 1,464,294 prefixes had to be released and were, 3,911,873 had to stay secret and did, and 268,282 were uncertain.
- Of 2,496 healthy submissions outside outages, 2,489 were included. A result took 2.7 s at p50, 5.3 s at p99 and 12.7 s at most.
- **The one violation:** in the first epoch with traffic, all 16 gateways missed the early slot, and m16 the late one too.
  The close surveyed every ordinary ACK during the baselines' warm-up, which `712cb0a` no longer does.
- The other six were in one epoch that failed as `lost_shares`, which the rules excuse. A gateway's disk was corrupted 395 ms
  after the close, while each group lost a node within 1.4 s.
- One epoch was withheld, after the power loss of everything. `sodalis verify` accepted every gateway's ledger, and no process crashed.
- A gateway took up to 31 s after a full disk to report itself healthy, and the rules count it as faulty for that long.

These processes were paused, starved, cut off and given full disks, but not ended before minute 49. Each figure is the median of five minutes.

| Process | Resident MiB from minute 0 | 10 | 20 | 30 | 45 | Descriptors |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| a1, voter | 187 | 251 | 252 | 252 | 252 | 149 to 170 |
| a4, non-voter | 154 | 218 | 282 | 282 | 282 | 134 to 179 |
| b1, in the group of 3 | 251 | 293 | 347 | 379 | **412** | 152 to 184 |
| c1, voter | 201 | 211 | 251 | 283 | 283 | 153 to 170 |
| m01 | 625 | 636 | 806 | 806 | 806 | 65 to 70 |
| m02 | 615 | 616 | 616 | 617 | 621 | 63 to 69 |
| m01-c1 | 64 | 90 | 90 | 92 | 108 | 13 to 14 |
| m02-c1 | 90 | 96 | 92 | 98 | 86 | 14 |

**Memory was not shown to be flat.** It rose in steps, mostly of 32 MiB, and b1's last step came after minute 40. That fits an allocator which keeps the
largest backlog so far, but no heap profile was taken. Descriptors had no trend.

Nothing reached the default retention of 7 days. A ledger grew by 10 KiB an epoch and a gateway's receipts by 4 KiB, which would be 0.6 and 0.2 GiB by then. Node a1
ended with 3.2 MiB on disk, and m01 with 16 MiB. The event database of m01 stayed at 6 MiB from minute 20.

### Seed 332: the final code

The same traffic ran on new machines from a cold start, with 770 s of seeded faults and then a power loss of everything. Nodes had
201 faults, gateways 277 and collectors 210, of which 44 were full disks. No gateway missed a slot of the first epoch.

- 389,427 prefixes had to be released and were, 1,034,894 had to stay secret and did, and 72,983 were uncertain.
- All 633 healthy submissions outside the outage were included, with results after 3.1 s at p50 and 4.3 s at p99.
- No epoch failed. Two were withheld, after the power loss.

Not checked on this code: replaced machines, slow links and disks, and growth over a long run. No run had more than 16 members,
or traffic that raises a noise floor.

### The review

| Change | Read for | Finding |
| --- | --- | --- |
| `5c35faf`, the heap reserve, the detector's varying limits | Wrong votes, leaks | None |
| The root's test with two products | Derived again: zero for up to two voters, and the bound of `d = 9` | None |
| Measures and details without padding, the transposed look-up | What is opened, and masks | None |
| Votes prepared until the close, selective decoding | Lost or stale votes | None |
| Compressed bodies, polls for bodies, entries served before their adoption | P5, P6 | None. Only the saved ledger position is reported as durable. |
| Partial epochs outside the baselines, noisy epochs without preparations, the warm-up without a survey | Changed votes | None |
| The simulation's retransmissions, and its bound on copies | A weaker test | None |

That was reading, by a model. No timing side channel was measured.
