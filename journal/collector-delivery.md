# From collectors to the gateway

## Problem

A member's counts come from any number of collectors. They must land in the right epoch, never count
twice, and be complete soon after the close, because the sketch must be ready 500 ms later.

## Exact epochs

This replaces the timeout, the carry-over and the incarnation rule below, each of which moved or lost
votes without a mark.

| Question | Rejected | Chosen |
|---|---|---|
| Is a collector slow or dead? | A timeout on its watermark: load would then set the public partial flag | A heartbeat outside the queue of counts. A backlog makes the sketch late, and 1 s of silence makes it partial |
| How is silence measured? | By the clock: after its own pause, a gateway would find every collector dead | In steps of 100 ms that the gateway has run |
| When is a dead collector forgotten? | After an hour: its loss is then unmarked | When an administrator removes it. The names are on disk |
| A retry across a gateway's restart | Discard it: it can hold counts of an epoch that the new process reports in full | Accept its counts of the epochs after the start, which the [saved window](window-gaps.md#losing-less) cannot hold |
| A socket that overflows during a suspension | Only `incomplete_reports`: a fault would remove a vote unmarked | Partial, if the thread stood still for 1 s. That shows one bit about the traffic in the pause |

- Two races moved records although they had kernel timestamps. An empty read confirmed the time after the
  call instead of before it, and the wall and consortium clocks were read at different moments.
- An idle listener confirmed a close after up to 29 ms. It no longer blocks near the close, and confirms
  after 1 to 4 ms.
- The window is saved 1 s after every close instead of every 30 s. A crash in that second still loses the
  closed epoch's probes from later windows.
- In 504 epochs of 2 s on real processes, with one member's gateway and collector paused and killed, no
  source was false. None was missing in the 287 epochs with three full reporters; 144 epochs had a partial
  contributor. The test is `member_faults_leave_500_epochs_exact`. It has no partition or CPU starvation.

## When to close

- **At the upload offset.** The first plan. It leaves no time to build and store the sketch.
- **At a fixed earlier offset.** Wastes that time in every epoch, and is still too early for a slow link.
- **On watermarks, with a timeout (chosen).** Each listener states the epoch that it is counting, and
  the close waits until none is on the closing epoch, for at most half the upload offset. With one
  listener and no suspicious traffic, a close took 29 ms, mostly the 25 ms receive timeout. Only the
  upload time is visible outside the member, and it stays fixed.

A stream whose watermark is older than the closing epoch is not awaited. That replaces liveness
tracking: a dead collector delays exactly one close.

## Late counts

Adding late counts to the next epoch as they are could double its flood rate, and a collector that was
cut off for minutes would invent a flood. So only the probes of the previous epoch carry over, and
anything older is discarded and counted.

The first version recognized late counts by the last closed epoch. A restarted gateway has none, so
it would have taken the previous epoch's queued flood as current. It now uses the open epoch.

## At most once

A sequence number for each collector process handles retries, but a restarted gateway has forgotten
the numbers, and its predecessor may already have reported the request. Storing them would put an
fsync on every request and would still need the detector's window on disk. Instead a request names the
gateway's incarnation. On a mismatch the collector resends only if that was the request's first
attempt. A restart costs each collector at most one request.

## Time

A collector uses the gateway's time, continued by its monotonic clock. Taking each response's time
as it is would set the clock back by the delay of a slow call. A response only bounds the time to an
interval of one round trip, so the estimate is clamped to that interval.

## The socket

- `SO_RXQ_OVFL` reports drops in a control message, but `recvmmsg` in nix 0.32 does not reset the
  control length between calls. `SO_MEMINFO` also counts drops after the last received datagram. It
  replaced `/proc/net/udp`, whose reads took about 8% of two cores that ran 40 gateways.
- The thread pauses after draining the socket, to read larger batches. A fixed 500 µs could overflow
  the default 208 KiB buffer, so the pause now follows the buffer's size, up to 2 ms.
- The first version took the epoch from the time of reading. After a pause, the socket's backlog then
  fell into one epoch, where ordinary rates could add up to a flood. The epoch now comes from the
  kernel's timestamp of each datagram. The age is capped by the monotonic time since the socket was
  last empty, so a step of the wall clock cannot make current datagrams look old.

## Measuring on a busy machine

`docs/reference/collector.md` has the figures, taken before the kernel timestamps were added. In those runs the
listener thread waited in the run queue for 0.6 to 1.4 times as long as it ran (`schedstat`), and it
needs half a core at 5M records a second. Three earlier single IPFIX flood runs, without two other
benchmarks beside them, lost 6.2%, 0% and 0%. The benchmark needs repeating on idle cores.

The benchmark first stopped its receiver during a slow close, and printed 0 to 5 ms for closes that
had taken over 2 s. It now lets the close finish. In the three earlier runs, the close after a flood of
50M records took 1,421, 599 and 1,614 ms, which is over the 500 ms upload offset.

With the kernel timestamps, at a load average of 114 and with seed 8, two IPFIX runs of each kind gave
16.0M and 14.4M records per CPU-second on typical traffic (14.6% and 0% lost), and 10.0M and 10.3M in
the flood (5.0% and 5.5% lost; closes of 3,546 and 2,251 ms).
