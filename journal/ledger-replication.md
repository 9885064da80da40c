# Storing and following the ledger

## Problem

Every node and gateway needs every entry, in order, as soon as any one node has it. A peer may be
dead, silent, behind or lying, and a body may have tens of MB. The options below were weighed on
paper; the simulation tests in `tests/ledger` check the chosen ones.

## Following

| Option | Fault |
|---|---|
| Poll one node, and fail over | A silent node costs a timeout, and a lying one can say "nothing new" for ever |
| Poll three groups, with all bodies attached | Three downloads of a large body |
| Poll three groups, and always fetch the body | A second round trip in every epoch |
| Fetch bodies in chunks from several nodes | A wrong chunk cannot be attributed, because only the whole body has a hash |

Chosen: one long poll per group, with bodies up to 512 KiB attached. A larger body is announced with
its size and fetched from one node. The follower waits up to 15 ms for the other groups' answers and
then picks at random, since otherwise all gateways would download from the group that finalized
first. The hedge delay follows the announced size, with a cap, so a false size costs at most 4 s.

A gateway now asks for a large body [before its entry](result-delivery.md).

Entries come first and bodies newest first. In epoch order, a gateway that was away for a week would
download the whole week before it could show the current result.

## Gaps

A valid entry proves itself, so a ledger can start anywhere, and a lying peer could claim that it
has deleted what the follower asks for. The follower skips only what two groups claim to have
deleted. It keeps its older entries, since it may be the only archive.

## An old disk

I assumed that a gateway could serve whatever it had verified. A fault test restored an old disk, and
`/v1/epochs/latest` went back eight epochs. It now answers 503 until the ledger has reached the heads
that two groups first reported. Three would let one lying group keep it unavailable.

## Bodies are named by epoch and hash

With the hash alone, an unreferenced body could only be collected by age. But a group can wait for
hours on an epoch that it has committed, and must keep that body. With the epoch in the name the
rule is exact: a body is garbage once its epoch is final and no entry names it.

## Database

Segment files would need a rewrite and two fsyncs for each append, because `Disk` has no append.
redb needs one commit, and checks its checksums when it opens. It refuses all work after an I/O
error, so the ledger reopens it on the next call. Retention counts epochs from the head and not
from the clock, so a jump of the clock deletes nothing.
