# Scanners by their targets

## Problem

Five probe records listed 68 to 80 of every 80 unsampled resolvers, monitors, stale clients and NAT pools.
Scans of used space were not found at all, and 32 recurring scanners in a /16 were taken for spoofing.

## Distinct targets

Counting address and port pairs would list a monitor of four services on two dead hosts, and a victim's
replies to random ports. Counting addresses would lose port scans. So targets count by pattern.

| `scan_min_destinations` | Effect on two unsampled seeds |
| --- | --- |
| 3 | 260 of 320 stale clients, NAT pools, resolvers and monitors are listed |
| **5** | None is |
| 8 | Scans of all ports fall to 89% recall |

The generator's innocents retry at most four dead addresses. That is an assumption, and it decides this
table: a monitor of five is listed.

## Used space

A sampled SYN does not show whether its connection succeeded. Asking whether the target has other clients
would show a prober which addresses are live. The size of a SYN would miss scanners that use the system's
stack. So the rule compares a host's SYNs with its own established records.

Brute force on fewer than five servers needs 48 connections and not 16, because a poller that logs in
twice a minute looks the same. Pings need 48 targets for the same reason. The innocent wins in both.

## Noise does not recur

Probes that a floor takes for noise now enter the window provisionally. They count once their host has
more than the zone's density of hosts explains. With 32, 256 or 1,024 scanners in each /16, all 16,384 are
reported from their fifth probe.

## Vote lifetime

From the example `vote_lifetime`, with 40 members and 4,000 scanners. A reader attributes to an absent
member the sources that vanish for exactly that epoch.

| Lifetime | Repeated votes sent | Sources released | Attributions that are right |
| --- | --- | --- | --- |
| **0** | | 2,548 | 22% |
| 60 s | all | 2,855 | 79% |
| 600 s | all | 2,971 | 100% |
| 60 s | a random half | 2,826 | 23% |
| 600 s | a random half | 2,954 | 22% |

Sending a random half was expected to fail, and it defeats this reader while keeping most of the gain. It
is not in the product. It was tried against one simple reader and one absence, and it makes every result
random. The default stays 0, because any lifetime releases a source in an epoch in which fewer than three
members saw it. The cost is every source that visits members in turn.
[Better readers](vote-lifetime.md) later defeated the random half.

## Monitors of five or more dead addresses

A monitor's first round is the same records as a scan of those addresses, so any test must wait for more.

| Test | Outcome |
| --- | --- |
| 9 targets, or 16 | Scans of all ports fall to 86% and 78% recall, and with 16 brute force falls to 87%. A larger monitor is still listed. |
| A vote needs a target that is new in the window | Lists the first round anyway, and loses a scanner that repeats a small monitored sample. `typical` has such scanners. Not built. |
| Spare a host that also completes connections | A monitor that only pings stays listed, and any scanner can complete a few connections. Not built. |

So the rule stays, and such monitors need the allowlist.

## Details of the rule

The patterns apply to a source's first 17 distinct targets. The peer-to-peer ports are the defaults of eDonkey, BitTorrent, IPFS,
Bitcoin and Ethereum. In the `recall` example, with active timeouts of 10 s and 60 s, every missed scanner that did not visit
members in turn left fewer than 60 records.
