# Blocklist defaults

## Problem

Agreement between members does not authenticate a source, and a consumer of a list treats "empty" as
"unblock everything". The defaults must be safe under spoofing and under outages.

## Expiry during an outage

Two rules conflict: a failed epoch must not read as an empty list, and every block must expire.

| Option | Fault |
|---|---|
| Let entries decay by the clock | After 10 minutes of failures the list is empty and looks healthy |
| Freeze the list | A spoofed block outlives its expiry for as long as a group is down |
| Answer 503 at the first failed epoch | A new consumer gets nothing, and an allowlist change never reaches the firewall |

Chosen: entries expire by the clock, the list is marked stale, and a list that is stale and empty is
an error. BIRD is the exception, because a static route has no timeout: its file is emptied.

A stopped gateway first left BIRD's routes in place for good. The unit now withdraws them in
`ExecStopPost`, which costs the protection of a few seconds at each restart. A timer that removes only
expired routes was rejected on paper: it needs a second unit with the same privileges, and races the
gateway for the file. It would also cover a gateway that hangs, which `ExecStopPost` does not.

## A gateway that hangs

| Option | Verdict |
|---|---|
| A timer unit that removes expired routes | Rejected above |
| `birdc configure timeout` | Not tried: it reverts to the previous configuration, which has routes too |
| `WatchdogSec=` in the unit | The three roles share the unit, so all would have to notify |
| The gateway sends `WATCHDOG_USEC=` itself | Chosen: 15 lines, and a hang ends in the existing `ExecStopPost` |

It notifies only after taking the blocklist's lock, in the task that applies expiries, so a stuck update
counts as a hang. A stuck output file does not: the withdrawal would need the same disk.

`ExecStopPost` first read only `/etc/sodalis/gateway.toml`. A typo there, or a removed output, followed by
a restart would have left the routes for good. The unit now also uses a copy from the start.

The `text` file had the same fault as BIRD's: during an outage it kept its last entries beyond their
expiry, and the allowlist could not remove them. It is now treated like routes.

## The unit under systemd

One run in a Debian 12 guest (systemd 252, BIRD 2.0.12) under software emulation on a loaded machine, so
the times are upper bounds. Nine nodes, five gateways and a collector were set up from the blocks of
`docs/operating/deployment.md`, with a small layout. One process of each role ran under the unit. Restarts were
disabled for the first three rows.

| Action on the gateway | Blackhole and FlowSpec route gone after |
|---|---|
| SIGSTOP | 72 s |
| SIGKILL | 4 s |
| A typo in `gateway.toml`, and `systemctl restart` | The restart command |
| SIGKILL, with restarts | 5 s, and back 19 s later |

The sandbox broke nothing. The collector failed to start, because its documented `data_directory` was
under the read-only `/etc`.

## Defaults that a caveat excused

| Caveat or finding | Fix |
|---|---|
| Only aggregator endpoints listed by IP address were protected, so spoofing could block any other node | The groups' signed `networks` are. The cost is that a wide one exempts all its addresses |
| Two equal bouncers on one address each got part of the changes, and a lost response was never repeated | Changes are repeated for 30 s. Sending every ban each time would mean up to 50,000 a poll |
| "Never back up a data directory" also covered the allowlist, which cannot be replaced | `sodalis backup` copies it |
| Protected sources counted towards `max_entries`, so spoofing them displaced real entries | They have a limit of their own |

## Dry run

`json` is data and lists the same entries either way. So did a `text` file, until it turned out that its
reader is usually a firewall; over HTTP it is unchanged, because 0.1.0 documented that. The nftables rules only count.
BIRD imports through `import none` with `keep filtered`, so the operator can see the routes and no
session can export them. A CrowdSec bouncer gets no bans. With enforcement on, Debian's
crowdsec-firewall-bouncer 0.0.25 installed all 30 bans of a test cluster, and removed one after
`allowlist add`.

The own-traffic figures come from the collectors, not from firewall counters, so they exist before
any output does.

## Reflectors

Vectors are known per /24, not per host, so one reflector makes all released hosts of its /24 rate
limited. A flood with no agreed vector, or a source with no agreed kind, might be a reflector and is
only monitored. Flags accumulate over the unexpired epochs: otherwise an NTP server that is also spoofed
as a scanner would alternate between a limit and a blackhole.

Every rule rests on packets without a handshake, so `spoofable` is true for all but reflectors.

## A wrong guess

I expected an allowlist entry to stop the member's own vote in the open epoch. A test showed one more
vote: the detector filters counts as it merges them, and takes new settings at the close. Blocking
stops at once, and reporting from the next epoch.

## Dashboard

The page polls one status document and one page of sources, so its cost does not depend on the
result's size. It has no framework or build step. It creates only text nodes, and its content
security policy requires Trusted Types, so an assignment to `innerHTML` would throw.

## An action that depends only on unexpired epochs

Flags first accumulated for an entry's whole life. A scanner whose neighbour reflected NTP once stayed rate
limited for good, and a restarted gateway blocked it. `max_entries` had the same kind of fault: it
discarded state, so the list depended on when the gateway had started.

| Option | Verdict |
|---|---|
| Keep the 60 results, and merge them in each epoch | Rejected on paper: 6 GB in an outbreak |
| A last epoch for each flag | Rejected on paper: over 40 numbers an entry, and levels are not flags |
| Keep each observation until a later one implies it | Chosen: one row for a steady source. A property test compares it with a fresh start |

The limit now applies to the snapshot. Above 4M rows the weakest are still discarded.

## Extending a ban

The firewall bouncer 0.0.25 skips an address that is in its set, so an extension did nothing.

| Option | Verdict |
|---|---|
| Long bans, ended by deletions | Rejected: a dead gateway would leave them in place |
| Send the ban again after it lapses | Rejected: unblocked for up to a poll interval |
| Delete and add in every epoch | Rejected: that version reads its whole set for every 200 changes |
| Delete and add once 25% to 50% of the time has passed | Chosen, only for that `User-Agent`, because the API does not fix the order of `new` and `deleted` |

With two bans and polls every 200 ms, 3 of 30 samples found the set empty, so the gap is about 20 ms. It was
not measured with a long list. The bouncer's source commits deletions and additions separately, so no response avoids it.

Deletions were lost at a restart because the log of bans was in memory. Deriving them from the event log
would miss a change of `enforce`, so the log has a file. A shorter `expiry_seconds` was the same kind of
fault, and is also a replacement.

## Reloads

With 20 datagrams waiting in NFQUEUE, a script that deletes the table delivered 0, and the flushing one 20.
It loads 50,000 entries in 0.5 to 0.8 s. Anonymous counters vanish with their rules, so they are named.

The first comparison that suggests itself for "unchanged" is the file's bytes. The stale comment changes
those at each failed epoch, and nftables timeouts each second, so the hash omits comments and the time.

## TLD name servers

The complete list is the root zone's glue, of which no copy was at hand. The built-in list was written by a
model from its knowledge of the registries' networks, and only a few of its addresses were compared with
public configuration files. Debian's `dns-root-data` has only the root hints, and the sources of eleven of its DNS servers and
libraries have no current zone either. It should be regenerated from the root zone. `root_zone_file` gives a member
the exact set.

## Outputs while the list is stale and empty

Since `bugs/stale-nftables-ignores-dry-run.md`, all files are rewritten.

| Output | While the list is unknown |
|---|---|
| `/v1/blocklist` | 503, as also while a restarted gateway reads its ledger |
| `json`, `csv` and `nftables` files | Not rewritten, because each entry states its expiry |
| Other files | Rewritten without entries, because all have expired |
| CrowdSec | Only the expired bans are deleted |
