# Stragglers and partial contributors

## Problem

One member at 15 Mbit/s made every epoch take 4 s. One restarted gateway of 8, or five members that could
not reach one group, made it take over 10 s. The rules are in [fault tolerance](../docs/concepts/fault-tolerance.md#late-members).

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| What is a missed seal? | Only the group's own `Seal` record | An abort seals too. A faulty group could abort two epochs just before a chosen upload, and have that member dropped. |
| Does a dead gateway miss seals? | Only the first | It stops announcing itself. So it is awaited, and counted, in its first epoch back. |
| More stragglers than the limit | Wait for all | Waiting for any one costs the same 3 s. |
| Members that only the other seals have | End the extension at 3 s | Two seals make them contributors anyway. |

The first idea for the last row was a plain seal. A faulty group could then show a full seal to end the
wait, and a smaller one for the manifest. So one record applies both, and only if no `Accept` came between.

In the simulation, a member at 8 Mbit/s makes four epochs take 3.47, 3.38, 0.85 and 0.85 s, against 0.76 s
without it.

## Stored formats

A flag in every manifest would change the hash and the encoding of stored entries. An outcome without
partial contributors therefore keeps its encoding, and one with them has two new variants. Ledgers, alarms
and saved results need no conversion, and no starting epoch has to be agreed. Only the Raft log is
converted, in one transaction. Shares of an epoch that is open during the upgrade cannot be evaluated,
because the sketch changed too.

A configuration hash that omits default values was rejected: a later default would silently change what was
signed. Version 1 hashes the frozen fields of 0.1.0 and admits no other value; version 2 hashes everything.

## The resulting rules

| Case | Seal |
| --- | --- |
| The member has signed an abstention for the epoch | Does not wait for it |
| The member has missed two of the group's seals without a timely upload | Does not wait for it |
| More than two expected members, and more than a tenth of all, are missing | Waits for all, up to 10 s |
| The same, but both other groups' seals make them contributors | At 3 s |
| The epoch would be withheld | Waits 3 s, or up to 10 s for an expected member |
| The previous epoch had under 5 submissions, or was aborted before its seal | Waits 3 s for every member |
| The leader is new at the deadline | 0.3 s after its election |

An upload that completes within 3 s restores the wait, even if it missed the seal, so a recovered
member loses at most one epoch. A seal that an abort caused is not a miss.

## A member at 15 Mbit/s

**Not solved.** On the reference cluster, a gateway limited to 15 Mbit/s was in none of 17 results. Yet from its third epoch on, 13 of 15
took 1.9 to 3.5 s. Once it was unreachable, they took 0.9 s. The simulation's late member has 8 Mbit/s, and passes.

The likely cause, from the gateway's log and not from a trace: one group gets only seeds, so that upload can complete within 3 s while the two
others need 4 s. In the first epoch, one group accepted it and two refused. An upload within 3 s restores that group's wait, and every result needs
all three seals. The gateway's own upload also delayed its heartbeats beyond 2.5 s, so it replaced connections and opened tunnels in every epoch.

An untested option: the gateway sends its header only once the shards of two groups have left. One faulty group could not delay that.

## The wait for arriving certificates

A group waited while certificates arrived less than 0.75 s apart, so that [overloaded links](batched-uploads.md#overloaded-links) left nobody out. Eleven members could use that to hold every seal until 10 s,
and were in each seal, so they never became stragglers. The leader also counted the certificates of all unsealed epochs together.

| Option | Why not |
| --- | --- |
| Count a certificate after 3 s as a missed seal | Under a lasting overload, the same healthy members are last in every epoch, because the turns follow their names. They would be dropped. |
| A fixed budget for the whole extension | The last tenth of an overloaded epoch needs time in proportion to the load, which no constant matches |
| Always wait for twice the backlog, without the 0.75 s | One absent member would double the wait of every loaded epoch |

We chose to bound the extension by a measure of the load that those members cannot influence. An epoch has a *backlog* while more members are missing than a seal may leave out. The
extension ends at twice the time of the backlog's last certificate. A demotion counts as such a certificate, and so does the first one that a new leader sees.

| The backlog ends at | Twelve of 120 members, 0.7 s apart, held the seal until | Now |
| ---: | ---: | ---: |
| 0.5 s or 1.5 s | 10 s | 3 s |
| 2.5 s | 10 s | 5 s |

More than a tenth of the members can still hold every seal until 10 s, by staying away. That is the price of not dropping them during a partition.

The wait for an upload to the spare had a related gap: it ended 5 s after the close, however long the backlog had been. If a primary failed near the end of a longer one, the few members
without its acceptance had only 0.75 s for the spare. Those 2 s now start at the end of the backlog. Only a test of the planner shows that gap:
Simulated kills at 59 instants between 4.4 s and 6.5 s left nobody out under the old rule either.

Two limits remain, both measured in the simulation with 30 members. With links of 120 Mbit/s, a healthy epoch's uploads take about 4 s. If a primary is killed during them, the spare receives
half as much again as a primary does, and 10 of 12 seeds left members out at 10 s. With 145 Mbit/s none did. With 100 Mbit/s, a primary that paused 5.5 s to 6.3 s after the close, as the uploads ended, delayed the result by over 5 s, and two of nine such epochs failed at the deadline of 20 s.
With 400 members, the large layout and links of 2 Gbit/s, a primary that paused 2.6 s or 3.3 s after the close left nobody out, and the result took 7.4 s and 8.1 s.
