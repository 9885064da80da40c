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

## Dry run

`text` and `json` are data and list the same entries either way. The nftables rules only count.
BIRD imports through `import none` with `keep filtered`, so the operator can see the routes and no
session can export them. A CrowdSec bouncer gets no bans. With enforcement on, Debian's
crowdsec-firewall-bouncer 0.0.25 installed all 30 bans of a test cluster, and removed one after
`allowlist add`.

The own-traffic figures come from the collectors, not from firewall counters, so they exist before
any output does.

## Reflectors

Vectors are known per /24, not per host, so one reflector makes all released hosts of its /24 rate
limited. A flood with no agreed vector, or a source with no agreed kind, might be a reflector and is
only monitored. Flags accumulate over an entry's life: otherwise an NTP server that is also spoofed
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
