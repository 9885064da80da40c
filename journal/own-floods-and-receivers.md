# Own floods and their receivers

## Problem

A flood of 2M packets a second at only one member raised no event, metric or alert, because all of those came from results, and a
result needs three members. The detector already knew the flooded destinations, but only a table at the bottom of the dashboard
showed them. 152 infected hosts, on the other hand, raised 100 critical alerts.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is the state? | In memory. The store compares it with what it has announced, as it does with the blocklist. | In the store's transaction of each result: no event while epochs stall, and no page with a full disk. |
| What does a restart do? | The store ends an announced flood only after the detector has run for a flood window. | Loading the announced floods into memory: a gateway that was stopped for two days would page for a flood that is long over. |
| When is a start announced? | With its epoch's result, or 5 s after the close. | At the close: `shared` would always be unknown, and an fsync that happens only during a flood would compete with the upload, whose timing the groups see. |
| `shared` without a result | `null` | `false`: a flood of everybody can be what makes epochs fail. |
| What does Alertmanager get? | The current state after every epoch, as one alert with constant labels. | One alert for each event: it expires unless repeated, and is lost when Alertmanager restarts. A label for the destination or vector pages again whenever the attack moves. |
| `endsAt` of a firing alert | None, so `resolve_timeout` applies. | A time from the gateway: Alertmanager compares it with its own clock. |
| Templates | minijinja, with values escaped as the inside of a JSON string. Each template is rendered for sample events at the start. | minijinja's own JSON escaping adds quotes, so the natural `"{{ text }}"` is invalid. |
| Syslog | 100 lines over the standard library: a connection for each batch, and the server's close as the acknowledgement. | A lasting connection loses the first write after a server's restart without an error. |
| Own hosts | A range query of the address history. | A new table would repeat its rows and its recovery. The events have no last time. |
| X-ARF type | `reputation`/`blocklist` | `port_scan` and `ddos` require `source_port` and `protocol`, which would have to be invented. |
| The dashboard's timeline | A summary that each request extends from its cursor in the event log. | Fetching events in the browser: an outbreak has a million. |

## Measurements

A development build on three shared cores, with a real cluster of five members and four groups, epochs of 10 s, Alertmanager 0.25 with
`group_wait: 0s`, and an NTP flood of 2M packets a second as NetFlow v5. Each figure is one run.

| Case | From the first record to the page | Pages |
| --- | --- | --- |
| Three other members are flooded | | None |
| This member too | 4.3 s | One, and its resolution 79 s after the last record |
| Only this member, while two groups are paused | 10.3 s | One |
| Only this member, while every write to its data directory fails | 8.7 s | One |
| 10 minutes of generated floods with five vectors, which come and go | | One |

The worst case is a flood that is too short in its first epoch: two epochs and the 5 s without a result, which is 25 s.

`measure_own_hosts` fills a week with 3.4M events and 168 segments of history. These are the slowest of three requests, in the same build.

| Request | 100 own hosts | 10,000 own hosts |
| --- | ---: | ---: |
| `/v1/own-sources` as CSV | 22 ms | 0.38 s |
| The same as X-ARF, which is 11 MB for 10,000 | 22 ms | 0.73 s |
| A page of the last 24 hours | 4 ms | 49 ms |
| `/v1/events?type=own_flood_started`, before and after the change below | 5.1 s, 0.9 s | 6.5 s, 1.2 s |
| The first `/v1/timeline` after a start, before and after | 4.9 s, 2.5 s | 7.5 s, 3.3 s |
| A later `/v1/timeline` | 1.4 ms | 1.2 ms |

The two scans of the event log were the worst gap. Each batch of 128 events had a blocking job of its own, a streaming decompression and
a copy, and the timeline parsed every event of the week. Now one job skips up to 128 batches whose text lacks the type, a batch is
decompressed into a buffer of its known size, and the timeline parses older batches than a day only if they have a flood. These changes
were measured only together. An index of types would avoid the scan, but needs a table and a migration for a request that is rare.

The `xarf` package 1.0.0, of the format's authors, parsed 318 reports from that cluster without an error. It warned about `first_seen` and
`last_seen`, which the type `blocklist` does not define, so those moved into the description.

## What was wrong at first

- The timeline showed the newest eight rows of floods, which hid one that had lasted for the whole period. Ongoing floods now come first.
- The card said "also at others" beside "No shared flood", because `shared` covers the whole flood. It now uses the newest epoch.
- A flood stays "now" for 80 s after its last packet, with the rate of its last, partial epoch. The card now says when it was last seen.
