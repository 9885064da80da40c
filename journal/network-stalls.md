# Stalls on the network

**Problem.** In the first reference run, the median upload arrived 589 ms after the close and the last
one at 1,187 ms. Five uploads need 130 ms of a node's link, so bandwidth did not explain it. In the
logs, the late upload was one connection of one member, while that member's other upload and the
node's other uploads were on time.

All runs here had 40 members, 3 groups of 8 nodes and a 20 ms round trip, on shared hosts. Links were
TCP tunnels that use BBR, with packets of up to 60,000 bytes inside. Hosts used BBR too unless stated.
Stage times are medians over the epochs of one run, in milliseconds after the close.

## First guess: loss

The sockets' counters showed 2% to 8% of an upload's bytes retransmitted. An idle connection never
leaves its start-up phase, so it sent at 2 Gbit/s into a link of 0.7. Plain TCP, with the same 80
transfers of 3.5 MB at once, five times, each connection idle for 8 s in between:

| Sender | p50, ms | p90 | p97 |
| --- | ---: | ---: | ---: |
| BBR | 78 | 188 | 322 |
| BBR, paced at 60 MB/s | 78 | 100 | 142 |
| BBR, paced at 45 MB/s | 96 | 110 | 158 |
| BBR, paced at 30 MB/s | 134 | 139 | 174 |
| CUBIC | 91 | 118 | 151 |

Gateways now pace each upload at 45 MB/s, half of the reference link. In the product, with 4-second
epochs and three alternating runs, that halved the retransmissions (3,806 to 4,348 segments against
2,005 to 2,384) and **gained no latency**: the last upload came at 697 to 759 ms without it, and at 658
to 731 with it; the median one 25 ms later; and p50 was 1,980 to 2,176 ms against 2,106 to 2,229.

The surprise was the unpaced run. With 4-second epochs it had no tail to remove, and with 10-second
epochs the paced one still had it.

## The cause: BBR's 10-second timer

BBR keeps its lowest round-trip time for 10 s, and then cuts its window to four packets for 200 ms to
measure it again. A connection sees its lowest time during a burst, and the next burst comes exactly one
epoch later. Plain TCP again, 60 transfers each at a period of 10 s. At 170 ms into a transfer, the
sender's sockets were listed, to see which were in that state:

| Sender | p50, ms | p90 | Max | Transfers over 200 ms | Of those: own socket throttled | Tunnel throttled |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| BBR | 77 | 306 | 744 | 11 | 4 | 4 |
| BBR, paced | 97 | 242 | 887 | 10 | 8 | 1 |
| CUBIC | 93 | 250 | 371 | 8 | 0 | 5 |
| CUBIC, paced | 109 | 187 | 285 | 5 | 0 | 0 |

[`deploy/60-sodalis.conf`](../deploy/60-sodalis.conf) therefore selects CUBIC. That was not enough,
because the tunnels have the same timer and are not ours to configure.

What helped is to use each path only every 20 s. In odd epochs, a gateway uploads to the next node, and
each group starts its shard placement at another node, so that other pairs exchange gates.

| Variant, 10-second epochs | Cores a node | Epochs | Last upload | Slowest IPv4 shard, duration | p50 | p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| BBR, unpaced | 4 | 7 | 1,312 | 787 | 2,413 | 3,259 |
| CUBIC, paced | 4 | 7 | 1,308 | 676 | 2,198 | 2,481 |
| CUBIC, paced, one path | 2 | 10 | 1,313 | 1,394 | 3,042 | 3,367 |
| **CUBIC, paced, alternating paths** | 2 | 12 | 687 | 926 | 2,320 | 2,641 |

The first two rows share their machines, and so do the last two. Each is one run, and each of the last two
had another slow machine, so only the upload column is established: it was 1,186 to 1,313 in five runs with
one path, and 666 to 881 in the runs with alternating paths that followed, at 40 or 80 members. It was 1,028
in one run under a spoofed flood, and 899 in one earlier run with one path.

The copies inside a group use every pair of nodes in every epoch, so they still stall: the median takes
about 60 ms and the slowest about 290.

## Tried without gain

| Option | Result |
| --- | --- |
| Pacing the nodes at 100 MB/s | Half the retransmissions again. The slowest IPv4 shard took 674 ms against 690. Not kept. |
| Limiting the send buffer to 1 MB in place of pacing | p50 114 ms against 96, and no shorter tail |
| 8 IPv6 shards, before the [shorter lower levels](verification.md) | The slowest took 832 ms against 752 with one: eight shards meet a slow machine more often than one |
| 4 IPv6 shards, on the final code | 660 ms against 725, one run each. Used in the reference run. The default stays 1, because a shard's rows limit the detail of one busy IPv6 /24. |

Not built: sealing as soon as the other two groups have accepted a member. A lying group could then
choose among the members whose upload is a few milliseconds slower.
