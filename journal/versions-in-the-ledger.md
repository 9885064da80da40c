# Configuration versions in the ledger

## Problem

Until 0.3.0, a version existed once every operator had signed it, and each process judged by its own clock whether it had come in time
([the earlier design](configuration-changes.md)). Processes disagreed, so seven background tasks retried, withdrew, distrusted and proved versions. Six defects remained,
among them [a fork](bugs/two-handovers-fork-history.md) and [a removed member that counted again](bugs/restore-undoes-version.md).

Now only a ledger entry creates a version, which governs from one window later. [The manual](../docs/internals/configuration-history.md) has the rules.
The version store shrank from 1,211 lines to 278.

## Where the code differs from the first design

These were chosen by reasoning, and not measured against their alternatives.

| First design | Built | Why |
| --- | --- | --- |
| Groups attach a proposal to every epoch, and an entry omits it unless its parent is the last version. | A group supports a version only in its first epoch without an entry. | Entries are approved in the Raft state machine, which has no history. Now the decided value is the entry. The cost: nothing is recorded while every vote precedes the previous epoch's entry. |
| A vote's `Decision` carries the version. | Only the agreement's `Value` does. | A `Decision` only supplies the reason of a failure. |
| Every process reads versions from entries. | The history also keeps each recording entry, and is served by itself. | Retention can be 60 s, which is shorter than the window. A process that skipped entries would otherwise sign without a pending version. |
| The entry contains the version. | The binary entry does, but its JSON has only the fingerprint. | Members share results, and the configuration contains `layout_key`. |
| Not specified: a version of 0.3.0 that is pending for long | A recorded version that starts earlier cancels it, unless it is a handover. | It would block every change. A cancelled handover would pass its keys on without the members' approval. |

A roster's generation no longer contains the version. Only its upper limit still grows with the version, so that a replaced operator cannot block its successor with the highest generation.

## What it costs

- **A change takes at least 160 s.** It took two epochs.
- **A long outage clears more slowly,** because the groups fail 16 epochs in each round instead of 256. In the simulation (seed 0, three groups), the time from the restart
  to the last failed entry rose from 7.3 s to 8.0 s after an hour, and from 10.8 s to over 30 s after a day, when the first new result was late. A larger batch would need signatures beyond the window, under a configuration that nobody knows yet.
- **A version of 0.3.0 that the groups refused is no longer withdrawn.** It matters only to a process that starts with an empty disk beside such a file.

## Model check

| Scenario with a faulty group that has both rival proposals | Groups | Views | States |
| --- | --- | --- | --- |
| One honest group knows a proposal | 3 | 2 | 7,643 |
| The same, and no epoch may fail | 4 | 2 | 122,432 |
| The honest groups have different proposals | 3 | 2 | 17,049 |
| The honest groups have different proposals | 4 | 1 | 5,642 |
| Two epochs | 3 | 1 | 40,720 |

Two epochs with two views did not finish in a minute, so only random walks cover them. The window's end is 17 epochs away, which no exhaustive search reaches.
Separate walks go there with real signatures, from three groups to four. Their faulty group runs as two copies of the honest code with different proposals.
The checks found no violation in the product.
Random walks caught the planted bugs `version-in-any-epoch`, `version-without-parent` and `wide-window`. The search of two epochs missed the first two, which need a faulty leader and so a second view.
