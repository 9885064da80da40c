# Reloads, and restarts that keep the routes

SIGHUP killed the gateway, and the unit withdrew every route after every exit. So any change of policy flapped the whole list.

## Replacing the policy

Most settings apply to the existing listings. `include_prefixes`, `expiry_seconds` and `min_members` decide what the listings hold, so
they need the results again. The first design froze the list until those were read. But a result that is still to be downloaded can take
minutes, during which no entry would expire and the allowlist would have no effect. Now a second state takes the results through the code of
a start, while the first keeps serving.

Each version of the list carries its policy. Otherwise an output would apply a new `exclude_tags` to entries that have no tags yet, and
announce for a moment what it should exclude.

An output with `max_entries` breaks ties with a key that each process draws anew, so a restart would have exchanged most of its routes. It
now reads the prefixes in its own file, and lets them win.

## Telling a restart from a stop

| Option | Problem |
| --- | --- |
| `ExecStopPost` starts a delayed withdrawal | systemd kills it with the unit, unless `KillMode` is weakened |
| A second unit that withdraws after a delay | It needs a copy of every privilege that the member has granted the gateway, and an upgrade would silently lack them |
| `ExecStopPost` asks systemd for a pending restart job | It needs D-Bus, and helps no other supervisor |
| `RestartKillSignal=SIGUSR2`, and an exit status that `ExecStopPost` tests | Chosen |

A delay would also have covered crashes, which still withdraw the routes until the new process has its list.

The tests run the unit's commands beside BIRD and GoBGP, and check the exit status of a real gateway. systemd itself has only verified the
unit's syntax.
