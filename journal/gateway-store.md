# One store for a gateway's views

## Problem

In 0.3.0, four tasks wrote events, history, sent bans and own reports to four files, with no transaction across them. The cost followed
the list and not its changes: every announced entry had a JSON row of its own, the bans were rewritten whole after each change, and
with a million hosts the history rewrote its whole day in each epoch. Event ids were reused after a rollback that the gateway could not
notice, and a backup forgot earlier losses.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Does the blocklist wait for the commit? | Yes, as one state machine | Rejected: a full disk would stop enforcement, and a start after three days would replay them before it blocks anything |
| | No; one task commits behind it | Chosen |
| Announced entries | A row for each entry | Rejected on paper: 20,000 scattered changes among 1.6M rows dirty about 15,000 pages, or 60 MB an epoch |
| | A checkpoint, with the events as its log | Chosen |
| History | One block for each day and /16, merged at each flush | Rejected on paper: 2M rows of 30 bytes exceed the flush limit in every epoch |
| | Compressed segments that are only appended | Chosen. A query reads one block of each segment. |
| Bans | A stored log of decisions | Rejected: it repeats the announced entries |
| | Only the withdrawn bans | Chosen. A gateway without bouncers builds no decision log. |
| The file | A new name, filled by a copy | Rejected: it needs a second copy of the events, and a rule for a crash between two files |
| | The event log's file, converted in one transaction | Chosen. 0.3.0 refuses the new format instead of starting a second log. |

The allowlist, the collector list, the first epoch and the count baselines stay in their own files. One damaged page replaces the whole
database, which would lose confirmed exemptions, and its integrity check would delay the first submission after a start.

## Event ids

An in-place rollback leaves a disk that equals the one after a plain stop, so ids can be either consecutive across starts or never
reused. Each start now continues from the consortium's time in microseconds. An id that no stored batch contains is then exactly a lost
one, and the bookkeeping of served ids is gone. This assumes that the consortium's time does not step back across the rollback.

A webhook sends no id, so the gateway still looks for signs of an old disk before it sends `compacted`. Sending that at every start
would be exact, but would repeat a week of events after each restart.

## Measurements

`measure_botnet` releases every host in each epoch and replaces 1% of them. The figures are from epochs 60 to 99 of one run on two
cores, when the list has 1.6 entries for each active host. Memory includes the test's own copy of a result.

| Hosts | From the entry to the list, median | To the commit | Written in an epoch, mean and maximum | Resident |
| --- | --- | --- | --- | --- |
| 30,000 | 15 ms | 40 ms | 0.14 MB, 0.53 MB | 150 MiB |
| 1,000,000 | 0.42 s | 0.95 s | 4.0 MB, 25 MB | 1.2 GiB |

The first version took about 1.6 s to the list in a development build. The list now precedes the full decoding of the result, merges
in place, caches the times of epochs, and iterates only over set flags. Those changes were measured only together, and in a release
build, so no gain can be given for each.

## What the model tests found

The first version stored withdrawn bans only, so a bouncer without timeouts kept its bans for ever after a corrupt store was replaced.
After a loss, every host of the last hour's history now counts as possibly banned.
