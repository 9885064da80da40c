# The epoch protocol

This is the protocol of releases 0.1.0 to 0.3.0. [Agreement](agreement.md) replaced its manifest, vote and signature rules.

## Problem

Three groups under distrusting operators must agree on who contributed to an epoch and on its one
result. One group may lie. Evaluating two member sets for one epoch leaks the member in which they
differ, so this is a privacy property as well as a consistency property.

## Options

| Option | Why not |
| --- | --- |
| One Raft log across all three operators | Raft trusts its leader: one operator could choose the contributors. |
| A Byzantine consensus protocol | Needs four parties for one fault. Evaluation needs all three groups anyway, so liveness against a liar is not available, only safety. |
| One Raft log per group, and write-once signed statements between groups | Chosen. |

Contributors are the submissions in at least two of three seals. With all three, a lying group
drops an acknowledged member; the model check finds that trace (below).

## Decisions made while building

- **No manifest message between groups.** The evaluation's first message carries the manifest hash,
  and is sent only after the manifest is committed. That saves one cross-group trip per epoch.
- **One bulletin instead of a message per statement.** A bulletin repeats all current statements,
  and goes to every voter of the other groups. There is no retry state, and a new leader already
  has what it needs. The first sketch was a long poll; a change that follows another within one
  round trip then waits for the next poll, which is the usual case for vote and signature.
- **A group's own statements pass through the same inbox as the others'.** The planner then needs no
  keys, and the model check runs it without signature checks.
- **`apply_record` reads no configuration and no clock.** Nodes may learn a configuration version at
  different moments; if it entered `apply_record`, replicas would diverge.
- **Entries live outside the Raft state.** They carry their own proof, so a node refills its ledger
  from any group. The state keeps the last 16, and any that a majority has not stored.
- **A window of 256 epochs** bounds the state while the ledger waits for a group, and is the batch
  size after an outage: a day is 34 batches. A watermark ("everything before this is aborted") would
  be one record, but needs a second code path for votes and signatures.
- **Who is expected is derived, not stored:** accepted in the previous epoch, or announced. Seals are
  made in order so that this is well defined. The first version sealed an epoch the instant it
  closed if nobody was expected, which after an outage would have left out every healthy member; now
  a previous epoch with too few contributors turns early sealing off.
- **`Accept` has no holder list.** Placement is a function of the roster, and shares live for about
  two seconds, so a stored list would only go stale.
- **A failed entry has exactly two signatures and the minimal votes.** With a spare signature,
  removing it would be a change that `verify` accepts.
- **A stopped voter's clock is extrapolated.** With one voter down and another an hour slow, the
  majority time would otherwise be an hour slow.

## Model check

`crates/sodalis-protocol/tests/protocol/model_check.rs` drives `GroupState`, `BulletinWriter`,
`Inbox` and `Planner`.

| Scenario | States |
| --- | --- |
| Lying group, one epoch, one equivocating and one other contested member | 33,526 |
| Lying group, two epochs, from the end of the evaluation | 8,101 |
| Three honest groups, one epoch, from the end of the evaluation | 1,898 |
| Three honest groups, one epoch, from the first upload (not run by default) | 104,116 |

The first two-epoch version did not finish in 5 CPU-minutes. The cause was not the interleavings
but the choice of justifying votes and signatures inside otherwise equal states. Erasing that choice
cut the one-epoch scenario from 172,463 to 33,526 states.

Each rule was removed in turn:

| Mutation | Violated property |
| --- | --- |
| Accept after the seal | no group contradicts its statements |
| A second manifest | a result includes every acknowledged submission |
| A second vote | no group contradicts its statements |
| A second signed entry | no group contradicts its statements |
| Chain to any own signed entry | an epoch has at most one valid entry |
| Contributors need three seals | a result includes every acknowledged submission |
| Two signatures publish | an epoch has at most one valid entry |
| Finalize before the close | no entry is valid before its close |

"A second manifest" survived at first: the planner never proposes one, so only a deposed leader's
late record can, and the model's late record happened to equal the committed manifest.

## What the seals and the hash cover

Two seals must agree on a submission's id and on its `gap`, so no single group can change a contributor's mark. A failed
entry's hash omits the reason, on which groups may differ; the reason comes from the signed votes attached to it.
