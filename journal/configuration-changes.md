# Configuration changes and the handover

This is the design of 0.1.0 to 0.3.0. [Versions in the ledger](versions-in-the-ledger.md) has replaced it.

## Problem

Members, keys and settings change while epochs run, and no operator may change them alone. A group
may be lost for good while the other two wait on an epoch that both committed.

## Distribution

| Option | Verdict |
| --- | --- |
| Put versions in each group's Raft log | Gateways and `verify` need the history anyway, and a version carries its own proof, so the log adds nothing. |
| Every administrator copies the file to every process | One forgotten node signs under the wrong version. |
| Install at one node; every process long-polls one endpoint of each group | Chosen. |

The dangerous case is a version that is installed after its first epoch was published under the
old one: the ledger would stop verifying. So a node takes a version from its file only with one
epoch of lead, and no process takes one that invalidates an entry that it has stored. Letting an
entry verify under any known version would remove the case, but would keep rotated keys valid
forever.

## Handover

The first plan had the two remaining groups stop signing and then list the open epochs' entries in
the handover. That needs a frozen state in the state machine, and a new kind of valid entry.

Instead the successor's key is also valid for the epochs before the handover. To the other groups,
predecessor and successor together are one equivocating group, and the model check already shows
that this cannot give two valid entries. The successor keeps no state for those epochs: it votes to
abort, and countersigns an entry that both others signed, or a failed entry that one signed. The
outcome is the same as in the first plan, in 50 lines. Both rely on the remaining groups being
honest, since the lost group is the one tolerated fault.

That assumption was avoidable. A lying remaining group could keep a valid result, show the successor
a failure justified by its own abort vote, and get a second valid entry. The successor now
countersigns a failure against a signed result only on a vote from its predecessor or from the
result's signer, and casts no abort vote while a result is signed.

A replaced group that is still running could have blocked its successor with a roster of the
highest generation. A generation's high bits are now the configuration version, which the receiver
must know, and the replaced group's authority is dropped at once instead of after the grace period.

## Catching up

A lagging group first fetched entries from the other groups itself, beside the ledger's own
follower. A successor starts before the retention window, so it also had to skip. Jumping to any
later valid entry looked safe, but a liar can withhold its signature on one failed entry and give it
for the next, which would leave a hole that nobody can fill. The leader now adopts entries from its
own ledger, which skips only when two groups no longer retain an epoch, and the second fetch path is
gone.

## Replacing a version

Each version had to start after the previous one. One installed with `--start-in 4800h` thus froze every
key for 200 days. And a version that nodes refused as late stayed in the operators' histories, so its
repetition was built on it and refused too.

| Option | Verdict |
| --- | --- |
| Sign another version with the same number | Two valid histories fork. Each process needs a rule to order them, and a replayed file could undo the replacement. |
| A later version overrides those that start after it | No new field, but it can neither postpone a version nor drop a late one. |
| A version names its base; those in between are cancelled | Chosen. The chain still only grows. |

The base's keys sign, so a pending version has no say over its replacement. One number carries the safety
argument: the first epoch to which the old and the extended history give different versions. For a
postponement that is the *cancelled* version's start, which a check of the new version's start would miss.
A node takes a file only while that epoch is more than one away, and no process takes an extension under
which a stored entry fails. That check used to race with the ledger's appends, and read only 256 entries; it
now holds the ledger's lock and reads all. A group that learns of an extension late aborts from that epoch.

A base could let three retired keys sign again. Stored entries contradict that, and a node with an empty
ledger cancels a started version only on the word of its own group or of two groups. The successor of a
cancelled handover may already have signed entries, so its key stays valid for the epochs before the
replacement, while its certificates are distrusted at once.

`propose` is offline, and cannot know that nodes refused a version. It takes a repetition of the same
changes as the sign. If it guesses wrong, nodes refuse, and name the right `--base-version`.
