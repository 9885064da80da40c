# Changing the groups of a running consortium

## Problem

Processes read the set of groups once, at their start, or from the newest version. A pending version therefore changed
the spare, the triples and the peers 160 s early, and a running process never polled a fourth group.

A replacement has a second problem. Certificates, rosters and statements name a group, not its operator. While the
version is pending, the predecessor must finish its epochs, and the successor must refill its ledger. Both are group `c`.

## Options

| Option | Outcome |
| --- | --- |
| Name the operator in every identity, roster and statement | Separates them completely, but changes the Raft state, the transport and every procedure. Not built. |
| Trust the successor only from its version's start | It has one epoch to elect a leader, confirm the time and refill its ledger. Its fence would fail that epoch among three groups. Not built. |
| Trust both, and let the ledger say who represents the group | Chosen |

## Decision

A node derives its *tenure* from the history and its signing keys: the epochs in which its operator runs the group. It
accepts, evaluates and signs nothing outside them. It sends rosters, statements and reports, and answers gateways, only
while the first epoch that is not final belongs to no other operator. So the group changes hands with the predecessor's
last entry, about 9 s before the next upload, and no clock takes part in that decision. An added group has no predecessor,
so the others know its roster before its first epoch.

Peers are the groups of all epochs that are not final. Quorums, components, triples and the spare follow each epoch's version.

These rules bind only honest operators. Two more limit a malicious predecessor or successor:

- A node trusts only its own operator's authorities for its own group. The other operator could otherwise call its Raft procedures.
- Among four groups, the predecessor's authority is revoked 5 s before the successor's first close, instead of 60 s after the
  version's start. Among three, the last epoch needs the predecessor, so it keeps those 60 s.

While both are trusted, either can send rosters in the group's name, and so disturb the group or attract its uploads. The pair
then counts as the one faulty group.

## Results

`scripts/check-lifecycle.py` ran once, with an optimized development build on 4 cores: 6 members with 100,000 records a second each,
and default settings. The epoch of the upgrade was withheld. The 67 epochs after it were published with every member, each with its
scanner of three members and without its scanner of two. Every gateway's ledger verified from the first entry, which 0.3.0 had signed.

That run's logs showed gateways trying the successor's endpoints while the predecessor was down. The successor refused shares, but a
poll without shares still got its roster, to which a later upload would have gone. It now refuses every poll outside its tenure.

## One operator in two groups

An operator of `d` that takes over `b` was trusted for both if the two versions followed each other quickly. Each group lacks a different component,
so it could receive all of them. The manual asked operators to wait. `Consortium::can_record` now enforces that wait, for every order of removal, replacement and addition.

Separating a predecessor from its successor in the transport was considered again, and not built. Both see only the components of one group, so the overlap
leaks nothing by itself.
