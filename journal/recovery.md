# Explicit founding, and recovery by checkpoint

## Problem

Groups of release 0.3.0 guessed whether they were new, restarted or restored. They exchanged four booleans, and believed the gateways' unproven
reports. Each wrong guess had got another rule, and these remained:

- Groups with empty disks looked like a new consortium, and [signed published epochs again](bugs/restored-consortium-signs-second-results.md).
- Two restored groups [believed a faulty third](bugs/false-claim-of-newest-ledger.md).
- [One member's false report](bugs/false-stall-report.md) delayed results by 40 s after a restart.
- A restored group [waited for a stopped one](bugs/restored-group-waits-for-stopped-group.md) if the third had restarted.

## The rule

A group whose Raft log starts empty signs nothing about the outcome of an epoch that closed before that start. A backup has no log, and
`sodalis recovery restore` deletes the log of a snapshot. So there is no state called "restored", and nothing to infer. `sodalis group init` lifts the rule.
If too few groups remember an epoch, three operators sign a checkpoint. [The runbook](../docs/runbooks/restore.md) has the steps.

## Where the first design was wrong

The design said that an empty group signs nothing until it sees a later entry or a checkpoint, and that a checkpoint resumes at a future epoch.
These changes were found by reasoning, unless a test is named.

| First design | Problem | Change |
| --- | --- | --- |
| An empty group signs nothing. | Among three groups, its return during an evaluation would stall the ledger. Release 0.3.0 tolerated that. | It helps with a result for which both others have voted, but never with a failure. |
| It waits for an entry that closed after its start. | Among three groups that entry can only be a failure. | It takes part in every epoch that closes after its start. |
| Every consortium needs `init`. | Scripts for 0.3.0 whose version 1 starts within a second got no results. | By the rule itself, groups that start before the first close need none. Signing version 1 also founds the nodes that start within 10 minutes. |
| The checkpoint ends in the future. | Gateways would show epochs before their close, and operators would have to guess how long signing takes. | It covers closed epochs only. The groups fail the rest as after any outage. |
| A version resumes with the checkpoint. | A stale gateway could upload under the old version. | The last entry records it, and it starts one window later, like any other. |
| Operators just sign. | A group could decide a result after its operator had signed that epoch's failure, or sign two rival checkpoints. The model finds both. | The group commits the checkpoint to its log first, and stays suspended. |
| One step suspends and signs. | If `b` decides an outcome after `a` has accepted, neither checkpoint can ever be completed. | `recovery begin` suspends all groups before the proposal. |
| The successor signs the checkpoint. | It holds nothing to check, and could block the two operators that are already bound. | Its signature on the version counts. |

## How an entry proves its checkpoint

Ledgers delete old entries, and `verify` accepts excerpts, so every entry must verify alone.

| Option | Result |
| --- | --- |
| The checkpoint tells the groups to sign ordinary entries | Rejected. A lost group's key is missing for kept results and for the version. |
| Operators sign the range, and each entry carries that | Rejected. Checking one entry's `previous_hash` needs the whole range, which is 60,480 hashes for a week. |
| Operators sign every entry | Rejected. That is 3.9 MB of signatures for each operator and week. |
| Operators sign a Merkle root | Chosen. A week's path has 16 hashes. |

The entries have the hashes that the groups would have signed. So a kept result equals the published one, and a longer checkpoint extends a shorter one.

## What failed

- **Recording the version in any last epoch.** The model found that two restored groups of three may have signed the plain failure of that epoch. It must now close after every restore.
- **Uploading omitted results only after a checkpoint.** Groups that are restored between two closes need no checkpoint, and then never got the bodies that
  the first uploader lacked (`restored_consortium_gets_the_findings_that_the_first_uploader_lacks`). The upload is now part of each gateway's backfill.
- **Letting a restored group trust two intact groups of four** (on paper). One may be faulty, and the other may have missed the entry. So a restore beside
  a stopped group needs a checkpoint, where the guess continued by itself.

## What remains

- **A snapshot that nobody declares** cannot be told from a power loss. The group counts as the faulty one, and two such groups can sign an epoch again.
- **Among three groups, two handovers could fork the ledger** until [members became witnesses](#two-signatures-among-three-groups). A faulty group and an empty
  one can complete a result for an epoch that they had failed without the third. They cannot fail a published one.
- **Two restored groups now always need three operators,** unless no epoch closed in between. Release 0.3.0 continued by itself once every gateway had reported.
- **The code did not shrink.** The deleted inference had about 670 lines. The checkpoint, its proof, the founding and the commands have about 990.

## Model check

`model_check/checkpoints.rs` adds restores and checkpoints to the model of the outcome agreement. The faulty operator proposes any checkpoint at any time,
with either of two rival versions. No gateway helps. The property is that an epoch never has two valid entries.

| Scenario | Groups | States |
| --- | --- | --- |
| A faulty group and checkpoints, without aborts | 4 | 18,687 |
| A faulty group and checkpoints, with aborts and two views | 3 | 57,305 |
| A faulty group and checkpoints, in two epochs | 3 | 271,339 |
| A faulty group and up to three restores, without checkpoints | 4 | 50,496 |
| Two restores and checkpoints, without a faulty group | 3 | 1,203,790 |

The last took 200 s, so the tests search it with one version. The model finds a second entry if a group skips the check of its outcomes or of
an accepted rival, is not suspended, or is restored without a declaration. It does not cover the two signatures of a handover among three groups.

## Two signatures among three groups

A review found two holes in the handover of a lost group, which only two current operators can sign.

**Two operator keys validated any entry,** including an invented result.

| Option | Result |
| --- | --- |
| The successor signs the checkpoint too | Rejected. The two operators choose the successor's key, so its signature proves nothing. |
| No handover without the lost operator | Rejected. A consortium of three that loses an operator could only be founded again. |
| A kept result carries its `Commit` certificate | Chosen. Two keys now validate only failures, which two of three groups can sign anyway. |

**Mutual replacement forked the ledger.** The signers `{a, b}` and `{a, c}` share only `a`, and no static rule changes that, so the witness must come from outside.
Members' signatures in the proof would cost 1.3 kB for each entry with 40 members. Instead the honest signer's group counts the approvals that the
gateways already report. It needs half of the members and one more, so two such sets share two members, of which one may be faulty.
A member's approvals only grow, and it counts only while it has none for another group. So it counts for at most one of the two handovers.

One case remains. If the replaced group still runs, it and a faulty operator can sign ordinary failures beside the new branch. Refusing the handover
while that group answers would let a faulty group prevent its own replacement.

## The founding marker

Signing version 1 used to found the nodes that started within 10 minutes. The marker was in the key directory, which a service cannot write, so groups
that were wiped in that time could found again. It is gone, except in the directories of `cluster init`, where a node deletes it. Version 1 now starts
at least 15 s after its proposal, so a script that starts the nodes at once still needs no `group init`.

## A group that claims to be level

A gateway uploaded only if no group claimed to have its results. One group could make that claim, and give the results to nobody
(`group_that_withholds_the_newest_results_blocks_no_recovery`). The gateway now uploads whenever two groups lack them, and to both, because one may discard the upload.

## Size

The redesign of configuration, restore and time was meant to need fewer lines than release 0.3.0. It needs more. These are the lines of each concern's dedicated files, without tests.

| Concern | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Configuration | 2,676 | 2,773 |
| Restore | 1,505 | 2,119 |
| Time | 1,056 | 883 |
| All | 5,237 | 5,775 |

The collector's own copy of the version store and three loops that watched files were removed, which saved about 130 lines. Most of `ledger/restore.rs` had to stay:
a checkpoint keeps the gateways' results only because they upload them. Merging its two upload paths was sketched, and came out no shorter.

A second reading of the files for configuration and restore looked for the missing 575 lines, and found no superseded mechanism and no duplicate worth a change. **The target is missed.** The count also omits
two small files of type definitions, `recovery/proof_fields.rs` and `restore_state.rs`, with 34 lines.

| Candidate | Lines | Why it stays |
| --- | ---: | --- |
| Checkpoints, from the command to the proof | 978 | Three groups have no other way to resume after a restore without signing an epoch twice |
| Members' approvals of operators | 333 | Without them, three operators could hand a member's shares to anybody |
| The pool of proposals | 288 | It replaces the exchange of files between operators |
| `ledger/restore.rs` | 291 | A gateway may have the only copy of a result that is newer than every backup. Without its upload, the checkpoint would fail that epoch, which would then have two outcomes. Deleting it would still leave about 5,490. |
| Unrecorded versions in `config/history.rs` | About 150 | The histories of releases 0.1.0 to 0.3.0 must still verify |

The first three rows are functions that 0.3.0 lacked. The redesign deleted the machinery that it named, but the estimate had not allowed for what replaced it.
