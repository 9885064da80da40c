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

