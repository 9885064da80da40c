# The call layer

**Problem.** An `Accept` took 90 to 170 ms during the uploads. An abandoned upload was still sent and
handled. Two groups that could not reach each other failed every epoch, although five relay mechanisms
existed. All figures below are from a shared machine; `experiments/transport/` has the programs.

## `h2` or the own multiplexer

CPU time of both ends together, in microseconds a call, on loopback and one core. Ranges of two runs;
the last two rows are three further, alternating runs.

| | 200 B | 200 B, 16 at once | 200 kB | 2 MB |
| --- | ---: | ---: | ---: | ---: |
| Plain TCP, one call at a time | 21 to 23 | | 67 to 71 | 1,020 to 1,150 |
| Bare rustls, one call at a time | 22 to 25 | | 119 to 127 | 1,470 to 1,750 |
| `h2` | 37 to 38 | 9.8 to 10.3 | 177 to 181 | 2,050 to 2,380 |
| The multiplexer of 0.1.0 | 35 to 37 | 5.3 to 6.8 | 175 to 179 | 1,550 to 1,980 |
| The same, later | 31 to 36 | 5.6 to 7.2 | 153 to 175 | 1,710 to 1,910 |
| With deadlines, cancellation, windows and path selection | 33 to 37 | 6.0 to 7.0 | 136 to 196 | 1,540 to 2,350 |

The multiplexer stays: it is no slower, and a small message overtakes a large one. With glibc's allocator
`h2` looked twice as expensive for large calls; the product uses mimalloc, so that first result was unfair.

The rewrite gained no CPU time. A byte costs 0.4 to 0.5 ns at each end, about 1.3 times bare TLS, which
is 0.13 s for a group's 290 MB. Two thirds of a single small call are the kernel's. On the reference cluster
the bulk threads and their handlers take 1.4 s a group, and context switches are the largest item. Not
tried: raising `SO_RCVLOWAT` to the rest of a message, which would save wake-ups but needs a timer for a
cancelled one.

### At 400 members

A design review asked again for `h2`, which would delete about 1,300 lines. The program `epochs` gives one node 400 connections. In each epoch,
each carries an upload of 900 kB and six small calls. These are CPU milliseconds an epoch, in four alternating runs on two cores of a busy machine:

| | The node | All members |
| --- | --- | --- |
| A bare `h2` server and client, without quotas, deadlines or path selection | 236, 249, 250, 267 | 271, 281, 254, 272 |
| The product, with them | 180, 191, 192, 184 | 216, 229, 220, 229 |

`h2` costs the node 34% more, which is 0.2 CPU-seconds a group, or about 3% of the target for 400 members. The likely cause is one more copy of each
byte, from its frame buffer. That alone is a weak reason. The multiplexer stays also because `h2` has no priorities, so the order of shards and the
overtaking by small messages would need a scheduler on top of it, as would the pacer.

## Libraries for backoff, rate limits and CSV

- **`backon` computes the retry delays.** Its jitter adds up to 100%, so halved limits give the earlier range of 50% to 100%.
- **`governor` does not fit.** The limiter here is charged after the work, may go into debt, takes refunds, and counts fractions of a second.
  `governor` admits whole cells before the work, and has no refund.
- **`csv` writes every CSV file, but does not read nfdump's.** That reader tries several delimiters on each line until it finds the header below a title, and borrows
  the cells. Its splitter has 7 lines, which is less than a `csv::Reader` for each line and delimiter would need.

## Paths that drop large packets

The review also proposed to replace the padded probes with the kernel's remedies. `black_hole.py` times a burst of 800 kB on a warm connection, after its path has begun to drop large packets without an ICMP error:

| Remedy | MTU 1,500, path 1,400 | MTU 9,000, path 1,500 | The next burst |
| --- | --- | --- | --- |
| None | Stalls | Stalls | Stalls |
| `tcp_mtu_probing = 1` | 6.7 s | 6.6 s | Under 0.03 s |
| `tcp_mtu_probing = 2` | 6.6 s | 6.6 s | Under 0.03 s |
| `TCP_MAXSEG` of 1,460 | Stalls | 0.02 s | The same |

Probing starts only after five retransmission timeouts. That is twice the seal deadline, and each new connection pays it again, whereas a padded probe opens a tunnel after 0.6 s.
So the padding stays. Probing is now in the kernel settings too, because it ends the stall on a path that drops only jumbo frames, which the padding cannot see.
The MSS limit is not the default, because it would take jumbo frames from every healthy path; the manual offers it as a route option.

## Control behind bulk

The lanes already had their own connections, but shared a thread, on which a control call waited for one
turn of every busy connection. 40 clients upload 400 MB over loopback; three alternating runs:

| | Median control call | Slowest |
| --- | ---: | ---: |
| One thread | 7 to 30 ms | 630 to 720 ms |
| A separate bulk thread | 0.09 to 0.12 ms | 4.5 to 4.9 ms |

Handshakes moved there too. 1,000 clients opened 3,000 connections at once without a failure, in 3.8 s on
three busy cores and 44 KiB a connection for both ends. A read buffer now exists only while data arrives.

## Warm connections

Milliseconds for 435 kB, every 10 s, over a 20 ms round trip with 1,500-byte packets:

| Sender | First burst | From the third |
| --- | ---: | ---: |
| CUBIC, default settings | 104 to 122 | 97 to 119 |
| CUBIC, `tcp_slow_start_after_idle = 0` | 100 | 13 to 17 |
| BBR, default settings | 120 | 21 to 27 |

So a bulk socket selects BBR if the kernel would reset its window. BBR's [10-second stall](network-stalls.md)
did not appear in these short bursts, but the recommended setting remains CUBIC without the reset. Growing
the receive buffer through `SO_RCVLOWAT` shortened a first burst with 60,000-byte packets from 76 to 55 ms,
and did nothing with 1,500-byte ones. Padding before each close was set aside: it counts as upload.

## Tunnels

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| What decides? | Probes of equal size on each path | Hedging the call itself: a slow peer would get every bulk request twice. |
| How is it carried? | A connection of its own to the forwarder, which copies bytes | A stream in the multiplexer, which would need credits for each stream |
| Who may be a target? | A listed address that has just authenticated to the forwarder | Any listed address: a faulty group could list another service, and send it bytes. |
| Who pays? | Each end for its own bytes, from a quota apart from its calls | The caller for both: a faulty target could use up a member's quota at an honest node. |

Wrong guesses, all found in the simulation:

- Comparing a lossy path with the first tunnel that opened took 6.5 to 8 s for two lossy groups. That tunnel
  can cross the same lossy links. All three candidates are now probed.
- One answered probe was enough to leave a silent path. A node with 20% loss on all paths then got 1.07
  copies of each upload. Four fast probes brought that below 1.05.
- A forwarder that passes probes and withholds uploads held one for 3.0 s, past the seal. Opening the bulk
  tunnel earlier and suspecting it after 850 ms brought that below 2.8 s. It takes both a partition and a
  faulty group; with a working direct path the delay is under 0.9 s.
- An isolated gateway asked three forwarders about every node, 121 times in an epoch, which broke the bound on
  calls. A forwarder whose own path is down is no longer asked.

### The resulting rules

| Event | Reaction |
| --- | --- |
| A call fails, or waits 200 ms | The direct path is probed. |
| A probe fails, or waits 400 ms | Of one tunnel through each group, the first with 4 fast probes is used. |
| A forwarder is silent for 200 ms in the first search | A second node of its group is asked too. |
| Probes keep taking over 180 ms | A tunnel with 16 fast probes in a row is used. |
| A call waits 500 ms in a tunnel | It is also sent directly. |
| A bulk call waits 850 ms in a tunnel | Another group's forwarder is preferred. |
| 32 direct probes in a row are fast, or no call is made for 45 s | The tunnel ends. |

For 5 s after a peer has accepted a TCP connection, an unfinished handshake counts as load, and starts no search.
The wait before a probe grows by 2 ms for each member beyond 100, by at most 1.6 s.
The two waits in a tunnel grow by 200 ms for each megabyte. A peer that is slow or dead on every path
passes no tunnel's probes, and so gets no second copy; one that loses packets does in under 5% of calls.

## Lanes and retries

| Lane | Carries | Runs on a node in |
| --- | --- | --- |
| Control | Raft, statements and other small calls | The main thread |
| Control poll | A group's liveness probes | The same |
| Bulk | Shares, bodies, and requests with over 14 kB of attachments | One `bulk-io` thread for every two cores, at most 4 |
| Long poll | Waits for entries and configuration versions | The same, like handshakes and tunnels |

An error is retryable, a refusal, or a peer's misbehavior. `Client::call_any` retries only the first kind, with jitter and at
most 8 retries a second for each procedure and party.
