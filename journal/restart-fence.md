# Restarts of a majority: the fence, and continuing without a voter

## Problem

Release 0.3.0 had three weaknesses after most of a group's voters had started.

- Voters told each other in memory when that had last happened. Each leader dated it again, and
  `restrict_records` rewrote the planner's output. That logic was outside the model check, and
  non-voters knew nothing of it. With four groups, every node signs acceptances and needs to know.
- [Two of three voters stopped](bugs/restart-stops-group.md) if one restarted while the third was down.
- [A non-voter could keep lost entries](bugs/learners-keep-lost-entries.md), if the same voter won the same term twice.

## Options for the fence

| Option | Result |
| --- | --- |
| Each node computes it from the voters' restart times | Rejected on paper. Running non-voters never hear of the restart, and do not poll the other groups' clocks. |
| The leader commits a record once the time is confirmed | Rejected on paper. Nodes can sign between the election and that record. |
| The Raft term marks the restart | Chosen. |

The high bits of a term count *incarnations*. A voter that finds a starting majority votes only in a
higher incarnation. Every replica sees the change at the same entry, and fences all epochs from there. The leader then
commits the fence's end. This removed the restart times, the second survey of the voters, the query
for the non-voters' votes, and `log_loss.rs`.

The low bits start at one of 131,072 random values. That makes the log ids of two incarnations differ, which fixes
the non-voters without a further identifier or message.

A majority that restarts without a voter takes its incarnation from the confirmed time, in units of 100 ms. With
milliseconds, terms would exceed 2^53, and the `raft_term` metric would hide elections. The majority first waits 2 s, and
only while none of its voters hears a leader. Otherwise one restarted voter behind a blocked link would fence a healthy group.

## What failed

- **Counting the 3 s from the confirmation of the time.** A consortium that started 4 s before a close lost
  that epoch, because the election and the first clock polls took over 1 s. The leader now dates its own
  election by the confirmed time. Every earlier statement precedes that election, so the margin is the same.
- **Requiring the group's own time to be among those that agree** (on paper). A group with wrong clocks
  would stay fenced for ever, which fails every epoch among three groups. Any `n − 1` agreeing groups
  now confirm a time, and so does the second latest of all `n`.
- **Random election delays of 410 to 440 ms.** The new random terms shifted a test's seed, and exposed an old race.
  Two followers that started within a round trip deposed each other, and a failover took 812 ms. The
  followers now start in the order of their names, 30 ms apart with three voters.
- **Checking only the applied entries against a new leader's log.** With overlapping faults in one group, a follower
  learned of a commit without receiving the entry, and both other voters then lost that entry. Raft later tried to apply it, and
  the node panicked. A follower now ignores a commit that lies beyond its log.

## Cost

If one of the two restarting voters has an old disk and the other lags, the group loses committed records,
where 0.3.0 waited for the third voter. The fence and the ledger refill treat that like any start from old disks.
