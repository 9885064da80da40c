# Agreement among three or four groups

## Problem

Until 0.3.0, every result needed all three groups. With one stopped, every epoch failed, and a stop at the wrong instant
[stalled the ledger](bugs/ledger-stall.md). A fourth group helps only if any three can decide. Then the write-once rules of the
[old protocol](epoch-protocol.md) are not enough: two sets of three groups can build different manifests, and split votes can block each other for ever.

The groups now run a PBFT-style protocol twice in each epoch. [The manual](../docs/internals/agreement.md) has its rules. It is written in the
I/O-free planner and not on a consensus library, because a group's statements must survive its own Raft failovers.

## Where the first design was wrong

The design was written before the code, and a separate model had checked one instance of it. The simulation then found these problems.
The times are from the close to the result, in virtual time, for three groups and 15 members (`--test fault_latency`). A healthy epoch takes 1.19 s.

| Case | First design | Change | After |
| --- | --- | --- | --- |
| One member's link is too slow, first two epochs | 5.6 s | Only one of *four* groups waits 2 s more for a certificate. Among three there is no spare to wait for. | 3.6 s |
| The same, later epochs | 5.5 s for ever | Only a certificate restores the wait for a straggler. | 1.15 s |
| A Raft leader is paused just as the certificates arrive | 2.38 s | A group also seals what two other groups have sealed. | 1.94 s |

- **The straggler.** The group that gets only seeds accepts a slow member at once, although no certificate ever forms. Counting that acceptance as a timely
  upload made the group wait in every epoch. But a straggler that has recovered can get no certificate if groups stop accepting at the decision. So a node now signs an acceptance
  after the decision too, until the seal deadline. That needs no record, because it can affect no manifest.
- **The paused leader.** The gateways' polls carried the certificates to the paused node, and timed out twice. The other two seals had been there for a second.
  The same rule brought five members that cannot reach one group to 1.1 to 1.4 s, where 0.3.0 waited for the seal deadline of 3 s.
- **A restart among three groups.** The designed fence would fail every epoch in which one of three groups restarts, which 0.3.0 tolerated. A fenced group now takes part if both others
  have reported since its restart that they are not fenced. Their old seals would not do as evidence, because a faulty group could replay them to two groups that have both been rolled back.
- **A key rotation during an outage stalled the ledger.** Two restarted groups waited for the third before they signed anything for the fenced epochs, but they decided
  the failure of the next one with a key that the missed version replaces. That certificate stayed in their logs, and nobody could verify it afterwards. A group now signs no outcome at all until its ledger is refilled.
- **Fenced epochs blocked the ledger for 20 s,** also at a consortium's first start. The groups now abort as soon as two report a fence and none relays a decision.

## Other decisions

These were chosen by reasoning, and not measured against their alternatives.

- **Statements name a value by its hash.** The log of a normal epoch is then as large for 20 members as for 5, apart from one `Accept` and one `Certify` for each.
  A receiver reports the manifests that it has, and the sender omits them.
- **Seals carry no certificates.** With them, a seal of 2,000 members would have about 470 KB. A submission in two seals is vouched for by an honest group, so only the
  differences need certificates. This costs one more hop when the seals differ.
- **No statement has a field for the configuration's hash.** The manifest's hash covers it. A lock also holds across versions, which is the safer side.
- **Seals and votes are relayed only inside a proposal.** Every honest group sends its own to all, so the honest ones alone make a value valid.
- **A proposal is a record.** Otherwise a new Raft leader could not justify it after a faulty group has withdrawn its statements.
- **View 0 ends at once if no certificate is possible any more,** and timeouts stop doubling at 32 s.
- **0.3.0's records are applied by their old rules,** because `SealWithManifest` and the abbreviated records depend on the state and cannot be converted one by one.

## Model check

The model drives `GroupState`, the signer and the planner. In each step, a leader sees any subset of the honest groups' statements and one message of the faulty group.
Trying all combinations of old statements would be too slow, and adds nothing, because the faulty group relays every certificate that they allow.

| Scenario with a faulty group | Groups | Views | States |
| --- | --- | --- | --- |
| A manifest, with a healthy member whose acceptance is withheld | 4 | 2 | 376,068 |
| An outcome, with aborts at any time | 4 | 2 | 260,271 |
| The outcomes and entries of two epochs | 4 | 1 | 165,301 |
| A manifest | 3 | 3 | 3,558 |

These four and 19,700 random walks took 270 CPU-seconds, so the default tests run smaller ones. Three views among four groups are covered only by the random walks.
The model found no violation in the product. It also missed all five problems above, which concern timing, tolerated faults and keys.
It caught each of the first nine patches in `crates/sodalis-protocol/planted-bugs/`. It also catches the three that restore a rule of 0.4.0 under which the ledger stalled: `result-before-failure`, `suspension-without-end` and `checkpoint-needs-lost-operator`.

## A faulty group on real nodes

The simulation's `faulty-group` scenario withholds, delays and falsifies one group's messages. In its first 200 seeds, no epoch failed or lacked a healthy member.
Two seeds exceeded the bound on a gateway's calls, at 404% and 413% of a healthy epoch's: the faulty group answered each poll at once, without the acceptance.
A gateway now waits out a poll that brings nothing new, which gave 280% and 288%.

With 40 members on three nodes a group, each of the 12 misbehaviors ran once, for four epochs. No epoch failed or lacked a healthy member, and 11 runs had every result within 7.8 s.
A group that delays each gate message by 1.9 s caused a result after 10.02 s, and made group a send 433% of a healthy epoch's bytes, where the simulation allows 400%.
Gates were 256 of the 597 MB. Two transfers were redundant: durable copies sent each shard to the standby again, and the spare fetched each explicit component from both of its holders.
Each holder is now asked first for a different half. With both changes, which were not measured apart, that case takes 9.3 s and stays within the bound.

The group now also falsifies its reports, rosters, acceptances and receipts, and demands every shard again. Each recipient gets other claims, which change as often as every millisecond.
No epoch failed or lacked a healthy member in 400 seeds, or with 40 members. Writing these cases showed two ways to cause traffic. Polls that were answered at once with a demand
took a gateway to 390% of its calls, and a roster could name 256 voters, each of which got every statement and probe. A demand no longer shortens the wait for the next poll, and a roster has at most 14 voters.

## Two differences from 0.3.0 with three groups

- **Receipts while one group is down** were lost, because receipts followed the decided manifest. They are back, under [a rule of their own](../docs/internals/agreement.md#the-manifest).
  The seal alone would not justify one: a faulty group could help a member to certify two submissions, collect three receipts for one, and seal the other.
  `model_check/receipts.rs` finds that case if the acceptance is left out of the rule, and a second one if the seal is. The rule itself holds in 2,005,965 states with two views and a restart from old disks, and in 632,046 with one view and two restarts.
- **Two groups that restart before a manifest fail that epoch, even with intact disks.** This stays. Release 0.3.0 published such an epoch if it included every member that might have been acknowledged.
  But two groups with old disks may have forgotten a smaller manifest, whose result a faulty third group has seen, and the difference would expose a member. The model check finds that second manifest
  when the fence is removed. Nothing on a disk shows that it is current, and the only other witness is the group that may be faulty. The epochs that close within 3 s after the restart now fail too, which covers the error of the clocks.
