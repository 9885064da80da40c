# Raft, and restarting from a disk that may be old

## Problem

Raft assumes that a node remembers every vote and every entry that it acknowledged. A node that
restarts from a backup or an empty disk does not, and cannot tell. With a leader L and followers A
and B: L and A commit an entry, L dies, A restarts empty and votes for B, and the entry is gone.
A node must come back with the same command line, so a manual `recover` step was ruled out.

## Options

| Option | Why not, or why |
| --- | --- |
| A new node id for each disk, added by a membership change | Covers an empty disk only. An old disk carries its old id. |
| A new id for every start | Every restart needs a running majority, so a power loss of all voters is fatal. |
| Ask a majority for its vote and last log id | Unsafe: the silent voter may be the last holder. Planted as a bug, it lost records in 5 of 100 simulation seeds. |
| Ask every voter | Safe while a minority has lost data, and works from a cold start. Alone, it blocks every restart while one of 5 voters is down. |
| Have the leader commit a new entry without the starting node | Safe, and needs only a majority of the others. Useless at a cold start. |
| Demote a dead voter automatically, so that "every voter" is two | Not built. It helps after a crash and hurts after a partition. `group set-voters` does it by hand. |

Chosen: the leader's entry if there is one, otherwise every voter. Both yield a vote and a log id.
The node adopts the vote, and supports no candidate below the log id. Without that refusal, 7 of 100
seeds lost records. The price: with 3 voters, a restart waits while another voter is down.

A new group is the case in which every configured voter answers that it has no log. All of them then
write the same first entry, so no node has a special role.

If more than a minority has lost data, the voters continue from the best log that is left instead of
stopping for good. The group may then contradict itself, which the other two groups tolerate as they
tolerate a lying group.

## Wrong guesses

- **The highest log of all answers is the one to wait for.** A voter that had just been made a
  learner held the highest log and could never campaign, so all voters waited for an entry that
  nobody could supply (1 of the first 200 seeds). Only voters and a running leader count now.
- **A removed node can discard its log and look for the group again.** The log was its only record
  of the current voters. With all first voters replaced, it never found the group, and three such
  nodes could have founded a second one. It now remembers the leader that turned it away.
- **A known leader is in the local membership.** Not on a node with an empty log: forwarding spun
  without yielding. Virtual time made it an endless loop on the first run.

## Storage

The whole log, at most about 750 entries, is kept in memory, and redb is written behind it. One
task persists everything that is queued in one transaction: with 20 ms fsyncs, 100 concurrent
proposals all return within 120 ms of virtual time. redb's integrity check runs at every open,
because redb may otherwise panic on a damaged page. A test damages the header and each used page.
Only a corruption error sets the file aside. A full or failing disk keeps it, and the node retries.

A learner acknowledges ordinary entries before they are durable, and [gets them late](control-traffic.md).
No commit counts on it until a membership entry promotes it, and that entry is written after all
earlier ones before it is acknowledged.

Any storage error stops Raft and restarts it within the process, through the same recovery. That
also covers a failed fsync, after which the page cache cannot be trusted.

## Timeouts

A follower of openraft 0.10 waits for the leader's lease (`election_timeout_max`) plus a random
election timeout. With 400 ms and 200 to 400 ms, an election starts 600 to 800 ms after the last
heartbeat. A shorter lease would fail over sooner, but a leader that misses its lease goes silent
for twice as long, so every stall of that length would cost an election.

## Simulation

One Tokio runtime holds all processes. One runtime per process, as turmoil has, would stop a paused
process's timers too, but must be stepped every millisecond; it was not tried. A killed process's
main future is dropped, and its disk and network never answer again.

In development builds, `validit` revalidated openraft's state on every access and took about half of
the samples of a profile. Its debug assertions are off; openraft's own stay on.

A group of 5 voters and 100 learners, started at once, caught up and committed on every node. That
run takes 22 s of CPU, so the test keeps 30 learners.

## A faster failover

A lost leader may cost about 0.55 s, and links stall for 200 ms. Halving the timeouts makes the lease
200 ms, so each such stall would silence the leader. The lease stays at 400 ms, and the follower now
triggers its pre-vote itself, 10 to 40 ms after the lease, where openraft adds 200 to 400. In the
simulation a proposal then survives a power loss of the leader within 500 ms, and pauses of 250 ms cause
no election. All voters poll the other groups' clocks, so a new leader has samples and open connections.

## An abandoned change of the voters

openraft commits the second step of a joint change in the caller's future. A caller that timed out left
the group needing both majorities. A leader now completes any joint membership that it finds.

## Learners and lost disks

With 5 voters too, only two nodes store the acknowledged shares of an open epoch. If both lose their disks,
the group fetches the shares from the other groups.

A learner needs only a running leader. It writes its log at most every 5 s, so it may notice a full disk an epoch late.
`group set-voters` refuses to leave fewer than 3 voters unless those that lose their vote are down.
