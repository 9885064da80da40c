# An overload sustained itself

**Fixed.** Release 0.4.0 has it too.

- **Found by** an independent model that tested under load. 130 members published in 2 to 3 s, on nodes that shared one contended core. After one pause of all nodes for 16 s, every epoch failed, with over 70 elections in 70 s.

## Trace

60 members ran on a development build, and the 12 nodes shared one core with six busy loops, which left them 6.6 CPU-seconds in an epoch. These are the nodes' CPU-seconds in one epoch:

| State | Raft's thread | The members' thread | Handshakes and shares | Circuits | Elections |
| --- | ---: | ---: | ---: | ---: | ---: |
| Healthy | 2.0 | 0.4 | 0.5 | 0.3 | 0 |
| Collapsed | 2.2 | 1.9 | 1.7 | 0.3 | 17 to 22 |

So the circuits were no part of it. Once every thread is runnable, each waits 100 to 300 ms for the core, and every fixed timeout expires:

- Gateways probe each node whose answer takes 200 ms, search for tunnels, and move their headers after 400 ms. Each node that gets a header proposes its `Accept` again.
- Each status poll makes a node query its voters' clocks, on Raft's thread.
- Heartbeats miss the election timeout. Nodes count each other as down or slow, so shards move and are sent again.
- The agreement changes its view after 0.5 s or 1 s, and delayed epochs start all triples.

That work alone exceeded the core, so the waits never ended. After a pause, the nodes also ran the handshakes of all connections that had been abandoned in their backlog.

## Fix

The timeouts already had an allowance for the number of members. A measured *overload allowance* now adds to it.

- Each node measures how long its control thread and its members' thread wait for a core. The allowance is eight times the excess of the median of five samples over 40 ms, up to 1.6 s, and lasts 12 s.
- A node uses its own value, or that of a majority of its voters if that is higher. It lengthens the timeouts of probes, statements and delay reports, and the intervals of probes, batches and clock queries.
  While most voters have one, a late epoch starts no measurement of speed, and so demotes no node.
- Raft's clock runs slower, so that its election timeout grows by the allowance, and its lease and heartbeat interval in proportion. The agreement's views use the same clock.
- A group reports the majority's value in its status. A gateway adds it to its polls, timeouts and path probes for that group. It delays its upload to the spare only by the value that two groups report.
- A node proposes no `Accept` that is committed, and closes an abandoned connection without a handshake.

| Option | Verdict |
| --- | --- |
| Gateways measure the groups' response times | Not built. Their own CPU load, and so the member's traffic, would change the times of their calls. |
| Slow down while the ledger lags | Not built. That also delays the tunnels and retries that end a partition. |
| Nodes answer "busy" | Not built. A refusal costs as much as most of these calls, and 0.4.0's gateways would answer it by moving the header. |
| Slow Raft's clock only by the majority's value | Built and dropped. Nodes with a two-hundredth of their cores then missed P8. |
| Lower the priority of the members' thread | Not built. It protects Raft, but leaves the polls and handshakes. |

## Result

In the traced set-up, the old code collapsed even without a pause, and also beside only three busy loops. The new code published all members in under 4 s.
After a pause of 16 s, the epoch that closed 5 s later was withheld without any member, and the next two were complete, after 6.6 s and 4.0 s. There were 8 elections in all.
That first epoch was [another bug](overload-seals-without-members.md).

With the finder's 130 members and one busy loop, on a busy machine, every epoch that closed over 10 s after a pause of 7, 16 or 43 s was complete within 5.8 s, in one run each.
The old code got no result there even before the pause. 2,000 members have not been run again on machines.

## Regression: a second fault left out healthy members

An independent model that tested the fix hung a node, or cut a gateway's paths, within 12 s of a CPU shortage. A gateway then needed up to 3.8 s to get around the fault, because two of its timeouts had the allowance, while the seal came after 3 s.
The seal's deadline now grows by twice the group's allowance, up to `max_seal_deadline_ms`. A stopped gateway then delays a result by up to 3.2 s more. The test is `group_whose_overload_lengthens_the_timeouts_of_gateways_waits_that_much_longer`.

A later review checked a group that reports a false allowance. A gateway limits it to 1.6 s and applies it only to that group, and a seal uses only the group's own. So it gains nothing that slow answers would not give it.

## Cost

While a group lacks CPU time, and for 12 s afterwards, it and its gateways notice a fault up to 1.6 s later. A faulty party can cause that by loading the nodes. A leader that alone waits over about 130 ms sends fewer heartbeats, and may be replaced; that follows from the code. An idle node wakes one more thread every 0.6 s.
Two messages have a new field. A process of 0.4.0 ignores it and reports no allowance, so it keeps its old timeouts.

## Tests

`backlog_after_a_pause_of_all_nodes_fails_no_later_epoch` and the extended `overload_of_many_members_ends_after_a_pause_of_any_length`, in `sodalis-simulation/tests/overload.rs`.
With the second one's load and a pause of 16 s, these were the seconds to each result. The pause starts 1 s before the third close.

| Code | Close to result, by epoch |
| --- | --- |
| Without the allowance | 8, 8, and then six failures, until the run ended |
| With it, before Raft's clock followed it | 6, 6, one failure, 13, 6, 5, 3, 4 |

## Later runs

The finder's script ran on a busy machine, with a load average of 90 to 270, and a pause of 16 s. The new code was a development build with [the longer seal](overload-seals-without-members.md).

| Members, busy loops | Release 0.4.0 | New code |
| --- | --- | --- |
| 130, none | No result even before the pause | Passes. One epoch of the pause and the first after it fail. |
| 80, three | Two epochs withheld without any member, then all fail, with 115 elections and 1,487 descriptors | Passes, with 5 elections. Only the first epoch of the pause fails. |

Without the pause, 0.4.0 passed with 80 members and three busy loops. In both runs of the new code, descriptors and memory were within 2% of their earlier values 45 s after the pause. Threads had risen from 15 to at most 30.

## In the simulation, against release 0.4.0

Four groups of three nodes ran with the minimal layout, and all nodes paused for 16 s. These are the epochs from the first that closed during the pause, as seconds to a result with all members. One seed each.

| Members, CPU time of a message, competitors for a core | Release 0.4.0 | New code |
| --- | --- | --- |
| 70, 130 µs, 7 | Six failures in a row, three of them after over 30 s. Without the pause, every epoch had all members. | One failure, then 14.5, 7, 4, 4.5, 4 |
| 2,000, 15 µs, none | Two epochs withheld without any member, then 2 | 20, 12, 4, 1.5, 2, 2, 2 |
| 2,000, 18 µs, 1 | Two epochs withheld without any member, then 2.5, 2, 2.5 | One failure, then 12, 4, 2.5 |

So the collapse needs long waits for a core, and not only many members.

## Many members with long waits for a core

**Open for 2,000 members.** Each node had 7 competitors for a core, and all nodes paused for 16 s. The CPU times of a message and a handshake were scaled, so that all members together cost as much as 2,000 at 4 µs and 500 µs.
The cells are the epochs from the first that closed after the pause, as seconds to a result with all members. One seed each.

| Members | The simulation as it is | With the product's rules for handshakes |
| --- | --- | --- |
| 100 | One failure, then no entry within 30 s, twice | One failure, 3.8, 3.0 |
| 600 | Not run | One failure, 5.7, 3.9 |
| 1,000 | Not run | One failure, 10.0; the run was stopped |
| 2,000 | No entry until the run ended, 50 s after the first close | Three failures, each within 21 s; the run then ended |

The first column is a collapse of the model. It gives a handshake 2 s, and charges a node for each one that was abandoned, so the queue never drains. With handshakes of 500 µs, the 100 members lost no epoch.
The product waits 5 s, skips abandoned connections, and uses two threads. A temporary patch with those rules gave the second column. It was not kept, because it changes the run of every seed with such a queue.

Even then, the recovery takes longer with more members. Why the same total load costs more at 2,000 has not been traced, and whether later epochs recover is not known. A run takes 16 to 33 CPU-minutes.
