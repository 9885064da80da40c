# Scans without SYN, light scanners and large botnets

## Problem

Captures of nmap, masscan and zmap gave a vote in 12 of 24 modes. In a recording of a /16 (feamster/COS461-Public), only 11.2% of
the scanners that reached three members were released.

## Scans without SYN

FIN and Xmas packets, ICMP requests and SCTP INITs answer nothing, so they count like a SYN or a ping. Exporters do not state the
SCTP chunk type, so the packet size stands for it.

ACK and null probes of used space look like the segments of idle connections. We considered tracking them for each host as we do
SYNs. Every client with a keep-alive would then take an entry for 600 s, and displace real candidates. Instead we count the targets
of one source port within one epoch, because connections have a port each and scanners reuse one.

The same test fails for UDP: a game's server browser queries a whole hosting range from one socket. So zmap's scan of a high UDP
port in used space is still missed.

## Three addresses on one service port

| Rule | Outcome on the generator's innocent classes, unsampled, 40 sources each |
| --- | --- |
| Any 3 addresses, except pings and ports 25, 53 and 123 | The test fails at "Client of dead addresses": 10 are released. |
| Also only single packets, and no repeated address | The test fails at "NAT pool": 19 are released. Their first three attempts are those of a scanner. |
| Also not ports 80 and 443, and only one port (chosen) | None is released. |

The first row was our first attempt. It repeated the finding of [the earlier comparison](scan-targets.md) of thresholds.

A repeated address withdraws the vote, whereas the work ahead of the close assumes that more rows remove no vote. Blocks with such
a host are therefore left to the close.

Lowering the default `scan_min_probes` was rejected, because it would also change the plain rule and raise the noise floors.

## Botnets

We expected dense bots to be taken for spoofed sources. They were not: the test for recurring hosts already separates them. The
table gives the share of active bots with a vote, where each sends one probe in 90% of the epochs.

| Bots | Epoch 3 | Epoch 4 | Epoch 6 | Epoch 14 |
| --- | ---: | ---: | ---: | ---: |
| 100 in a /16 | 60% | 89% | 100% | 100% |
| 3,000 in a /16 | 20% | 93% | 99% | 100% |
| 1M in a /3 | 67% | 96% | 99% | **72%** |

The real fault came later. The window keeps up to 12 entries for a recurring host, so 1M bots exceeded its 8.4M entries, and whole
hosts were evicted. Keeping fewer entries at all times would lose scanners inside dense noise. So only a full window replaces a
fast scanner's entries by one, dated at the oldest entry that its verdict needs.
