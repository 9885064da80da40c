# Events and address history

## Problem

The only feed repeated every source every 10 s, about 15 GB a day. `explain` decoded one result for each
searched epoch, so a week meant 60,480 files, and the dashboard searched only the newest.

## Events

| Option | Verdict |
|---|---|
| Derive events from the ledger at each request | Rejected on paper: the allowlist and settings are not in the ledger, so ids would change |
| Emit them where listings are added and expire | Rejected on paper: each other cause of a change needs its own code |
| Store the difference between the announced entries and the current list | Chosen: a restart, a failed write and a new policy are all the same case |

A consumer that starts late must still get a host that has been listed for longer than the retention.
So the `source_listed` of each current entry is also kept in a table by id. That table is both the
compacted start of the log, and the state that a restart reads.

A reflector that becomes a plain block, or the reverse, needed an event. An expiry and a new listing
would break "one `source_listed` for a host that stays listed", and silence would leave a consumer
blocking a reflector. It got a sixth type, `source_changed`.

Events are stored as the JSON that is served, 128 to a zstd frame: a week's 290 MB take 14 MB, on regular
synthetic addresses. The first webhook cursor was only an id. A new webhook that read the compacted part
in several requests would then have been told of a gap, so the cursor also has the compaction point.

## History

| Option | Verdict |
|---|---|
| A Bloom filter for each result | Rejected on paper: a persistent scanner is in all 60,480 |
| A database row for each host and day, updated in each epoch | Rejected on paper: 1.1M writes an epoch in an outbreak |
| A sorted vector in memory, merged hourly into one block for each day and /16 | Chosen: 4 ms for an address over a week, 61 ms for a /8 |

The ledger is the write-ahead log, so no epoch waits for an fsync of the index.

After a restart in an outbreak, the blocklist took 19.6 s. I guessed that the history's replay competed
with it, and made that wait. The next run took 21.5 s, while the shared machine was slower in general
(`explain` 511 ms instead of 279), so no gain is shown. The list needs 60 results of 1.1M sources decoded.

It needs only their 65,536 sources with hosts, so a replay now expands only those, and the statistics follow.
In alternating development builds on loaded cores, that took 9.4, 9.9 and 7.5 s instead of 46.0, 45.1 and 40.2 s.

## Value

"Before it first reached us" would need a record of every source in all flows. The gateway has only its
own votes, so the figure is "before this member reported it", which is an upper bound.
