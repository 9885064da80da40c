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

## Request times in 0.2.0

The week has 60,480 epochs of 2,000 sources, and 607,000 hosts in all. The outbreak has 60 epochs of
1.1M sources, and fills the blocklist's 50,000 entries. Each figure is the slowest of three requests, in
wall milliseconds, on three cores of a shared virtual machine.

| Request | Week | Outbreak |
| --- | ---: | ---: |
| `/v1/history/`, an address or a /16 | 5 | 1 |
| `/v1/history/`, a /8 | 61 | 29 |
| `/v1/explain/{address}` | 14 | 511 |
| `/v1/events`: 290 MB and 19 MB | 2,900 | 41 |
| `/v1/events?since=`, the last hour | 17 | |
| `/v1/blocklist?format=csv` | 2 | 18 |
| `/v1/blocklist?format=misp` | 7 | 66 |
| `/v1/blocklist?format=flowspec&max_entries=500` | 1 | 3 |
| `/v1/blocklist/entries`, `/v1/decisions?ip=` | 1 | 1 |
| `/v1/decisions/stream?startup=true` | 6 | 88 |
| `/v1/epochs/latest/sources.csv` | 2 | 532 |
| From a restart to the blocklist | 208 | 21,500 |

The outbreak's restart figure precedes a [faster replay](events-and-history.md#history).
The history's file had 71 MB and 142 MB, and the event log 14 MB and 35 MB. `explain --epochs N` reads
each result that may hold the address, so it is slower for one that was active for long.
