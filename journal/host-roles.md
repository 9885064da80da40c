# A kind for each host

## Problem

Attributes belonged to a /24 or /48, and every host inherited them. A scanner beside an NTP reflector was rate-limited on port 123 instead of blocked, and the reflector was listed as a scanner. All 64 attribute bits were in use, and the new flood rules needed five more vectors. The upload could grow from 7.4 to 8.5 MB.

## What a host needs

The action depends on three facts: whether the host scanned, sent a direct flood, or reflected one. With these three *roles*, a host's vectors and services are those of its source that fit its roles. Two reflectors of one /24 still share their vectors, which limits a further source port at each and blocks nobody.

Each role is a vote of its own, beside the vote for the host. Two bits would encode only one role or a fixed combination, and a scanner that also reflects at one of three members would then lose its third vote.

## Where the bits go

The sizes are computed from the layout. Only the last option was built.

| Option | Added upload | Outcome |
| --- | ---: | --- |
| Three more bits for each child in the parent's row | 3.2 MB | An IPv6 row has 256 children, and all five levels share one table. |
| The same for IPv4; for IPv6, a small linear system in the /56 row's unused attribute word | 1.1 MB | Two mechanisms, and a /56 with over 20 hosts of mixed roles loses some. |
| Roles only for sources whose released kinds are mixed | Any | Saves rounds, but is wrong: a host with one scan vote and two reflection votes would take a neighbour's `scan`. |
| **A retrieval table keyed by the host, with 4 bits for 8 hosts a row** | 0.65 MB | Chosen. One mechanism serves both families, and one bit is spare. |

The table is a new capacity: 524,288 IPv4 hosts and 65,536 IPv6 hosts in an epoch. Before, completely filled rows held 1M IPv4 hosts, and about 2M IPv6 hosts. It has the [secret spare capacity](spare-capacity.md) of the other limits, and two new probers test it.

An 8-bit extension of the attributes adds 0.20 MB, and the cells for reflection ports 0.02 MB. The shares are now 8.26 MB. Three attribute bits are spare. They are never opened, so a member cannot signal through them.

## Cost in rounds

The roles are opened after the hosts, as if they were three children of each host. Opening them with the hosts would read them for all 16 or 256 children. We expected six or more further rounds, but the prepared cells of the other levels serve this one too: IPv4 takes 10 rounds below the root instead of 8, and IPv6 19 instead of 17.

## The result's encoding

Version 1 stored a host's /24, /28 and /32 as three independent deltas, so it paid for the address three times. Version 2 stores a host as one byte of offset in its source, and implies its /28. A delta against the previous epoch was not built: a result must verify alone, and with [rotating rows](row-selection.md) consecutive results of a large botnet name different hosts.

## What it cost in the simulation

The extension first had 16 bits. Together with the two rounds for the roles and the new agreement's hops, two latency tests then missed their limits: a healthy epoch took 1,004 ms against 1,000, and an isolated leader 2,020 ms against 2,000. Halving the extension saved 2.4% of the upload. A new leader now also waits 30 ms instead of 60 for its predecessor, which has by then been silent for a whole election timeout. With both, the isolated leader costs 1,990 ms, so these tests have almost no margin.
