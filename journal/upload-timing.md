# When a gateway uploads

## Problem

An upload has a fixed size, but the time to build it does not: it grows with the number of reported
prefixes. If the upload starts when the sketch is ready, every group can read a member's attack load
from the arrival time, which P7 forbids.

## Slots, and no vote in another epoch

This replaces the standby and the carry-over below. They hid lateness at the price of wrong results: under
process faults, 166 of 1,161 epochs differed from what their contributors had been sent. A right result now
outranks hiding lateness. Shards leave in fixed slots; a gateway that misses one sends filler, and then a
new submission in one late slot, or abstains.

    taskset -c 0,1 cargo run --release -p sodalis-gateway --example upload_timing -- \
        --epoch-seconds 10 --epochs 4 --block-epochs 4 --scenario outbreak --records-per-second 3000000

Milliseconds after the close, medians of four epochs on two cores, at load averages of 11 to 39 on 32 cores.
Each row is one run, so the machine's load differs between rows.

| Traffic | Version | Counts merged | Report | First shard | Last shard |
|---|---|---|---|---|---|
| Spoofed flood, 5M records/s | Rules applied at the close | | | 190 | 224 |
| | Prepared twice in the epoch, faster shards | 2 to 8 | 71 to 144 | 129 | 166 |
| | The same, with less left to the close | | | 74 | 110 |
| Outbreak, 3M records/s | Rules applied at the close | | | 323 | 420 |
| | Prepared twice in the epoch, faster shards | 1 to 2 | 14 to 39 | 154 | 219 |

- **The first slot binds, not the last.** The first shard needs the whole report and its partition. With
  slots from 100 to 250 ms, 40 two-core gateways with typical traffic had their first shard within 50 ms
  in 93% of 560 builds, within 75 ms in 99.5%, and missed once. So the slots now run from 150 to 250 ms.
  What that costs the result was not measured; a node's link suggests about 30 ms.
- **The slots do not fit the worst traffic on slow hosts.** Those gateways needed 200 to 350 ms for an
  outbreak's first shard. Fitting that would delay every result by about 250 ms.
- **The late slot was at half of the remaining time, 1.6 s.** A third, 1.14 s, still follows the collector
  timeout of 1 s, and the rebuild of an outbreak.
- **No cheaper late slot was found.** A second one at 550 ms would cut the cost of a miss from 0.9 to 0.3 s, but
  give the groups a finer measure of a member's load. Moving the only one there would leave out a member with a
  silent collector or a slow rebuild.
- **I guessed that page faults made the partition slow**, 130 ms in an outbreak. With the allocator's
  purging off, the first shard took 185 ms, so they do not.
- **Filler is built before the close, in every epoch**, and unused parts are freed after the header.
  Either on the timer's thread would shift a slot by an amount that depends on the traffic.

## Priorities with slots

At nice 19, the collector, the API or any other process starved the sketch. The example ran with epochs of
1 s, in which an outbreak keeps the compute threads busy through all slots, and 30 to 32 epochs of each
kind. Its mock groups hash each shard in place of TLS. Other jobs shared the cores.

| `compute_niceness` | 0 | **5** | 10 | 19 |
|---|---|---|---|---|
| Shift of a shard's mean time by traffic, ms | 0.19 | 0.09 | 0.02 | 0.11 |
| Standard error | 0.13 | 0.11 | 0.08 | 0.05 |

These runs do not tell the values apart: one shard is little work, and the I/O threads preempt when they
wake. At 5, a busy neighbour leaves a compute thread a quarter of its core, against 1.4% at 19. The
listeners have the same value, so they cannot outrank the sketch.

The remaining sections describe the first design.

## The normal case

The first plan was to cut the counts at the upload offset and then build, which leaks the build time
in every epoch. The gateway now cuts at the close, builds, writes the outbox, and sleeps until the
offset. The write has since moved off that path; see below.

## A sketch that is late

| Option | The groups learn | The result |
|---|---|---|
| Upload when ready | The build time, to the millisecond | Right |
| Skip the epoch | That the gateway was late | Lacks the member, and says so |
| Upload an empty sketch on time | Nothing | Lists the member, and lacks its votes for good |
| Upload at the next multiple of the offset | The build time, to the nearest offset | Right |
| Doubling slots (500, 1,000, 2,000, 4,000 ms) | Slightly less | A sketch ready at 2.1 s misses the 3 s deadline |
| Upload no votes on time, and carry late votes into the next epoch | Nothing from the upload; the result shows a dip | Has the member's votes an epoch late |
| **The same, but repeat the previous epoch's votes** | Nothing from the upload | The same, and has one report in two epochs |

Multiples were the default at first, with the empty sketch as an option. In an outbreak all gateways
are late together, so empty sketches would publish no sources for as long as it lasts, and anyone who
can overload a gateway could erase its votes. But multiples violate P7.

Carrying the votes removes both objections: gateways that are late together publish the outbreak one
epoch later. It is not free. The threshold applies within an epoch, so a source that appears in one
epoch only, at exactly three members of which one is late, is never released.

- **The standby repeats the last report.** My first version sent no votes, to count none twice. A review
  showed that to be a leak: the result loses the steady sources that need the member, and a group that
  keeps a gateway busy for 475 ms could remove a chosen member's votes while it still counts towards
  `min_contributors`. The price is a second sketch in every epoch, and the last report's memory.
- **The timer waits for nothing.** It takes the newest finished submission. The empty one is built on
  the timer's own thread, because every compute thread may be in a long job.
- **Only the selected submission is written.** Storing the standby ahead of time would need a durable
  record of the choice before the upload, and that fsync would be on the timed path again. With one
  file, no crash can make a second submission leave, so the upload need not wait for the write. A
  crash between the close and the end of the write loses the epoch's submission.
- **The write starts at the selection, also for an early sketch.** Otherwise a gateway that crashes at
  300 ms would resume its upload only if its sketch was quick.
- **Freeing the reports is off the timer's thread.** An outbreak's report is 73 MB.
- **The merge ends at half the offset, and takes the open epoch's counts before late ones.** Late
  counts lose their flood packets. In arrival order, a lasting backlog would make all counts late, and
  the gateway would report no flood at all.
- **A suspended gateway gets a fixed extension.** Its upload is visibly late anyway, and a pause should
  not move votes. A timer that is late by less than half the offset gets none, because the extension
  would turn a few milliseconds of scheduling delay into 500.

The late case is not rare. With 1.09M released /24s, five gateways on a shared 32-core machine at a
load average near 190 needed 2.3 to 8.9 s from the close to the outbox, in 15 of 15 submissions. The
two results that I read included all five members.

## Thread priority

I expected a fair scheduler to be enough, because it starves no thread. But it shares the cores, and
the upload is CPU work. In a small C program on two cores (Linux 7.3, two runs of 100 wake-ups), one
thread slept and then worked for 4 ms, beside four busy threads:

| Busy threads | Wake-up delay, p90 | Time to finish, p50 | p90 |
|---|---|---|---|
| None | 0.2 ms | 4.2 ms | 5.2 to 5.6 ms |
| Nice 0 | 4.1 to 4.2 ms | 12.0 to 12.1 ms | 14.6 to 14.7 ms |
| Nice 5 | 3.5 to 3.6 ms | 6.9 to 7.1 ms | 10.1 ms |
| Nice 10 | 3.4 to 3.6 ms | 4.1 to 4.2 ms | 7.7 to 7.9 ms |
| Nice 19 | 0.1 to 0.2 ms | 4.1 ms | 4.1 to 4.2 ms |
| `SCHED_IDLE` | 0.2 ms | 4.1 ms | 4.2 ms |

So the gateway's compute threads run at nice 19. Raising the other threads instead would need a
privilege. The cost is that any busy process in the same scheduling group takes nearly all their
time, so local clusters, whose processes share cores, set `compute_niceness = 0`.

## Arrival times

One release-built gateway ran on two cores at the default priority, with 4 s epochs and an offset of
150 ms, so that an outbreak makes it late. Nine nodes and the generator shared two other cores, on a
machine with a load average of 80 to 180. The times are the nodes' `upload` stage, after the close.

| Traffic | Late sketches | First upload received | Last upload received |
|---|---|---|---|
| None | 0 of 16 | 149 to 154 ms, median 152 | 225 to 234 ms, median 229 |
| The generator's outbreak | 14 of 15 | 150 to 155 ms, median 152 | 226 to 241 ms, median 230 |

The last upload's slower tail may come from the gateway, or from the generator beside the nodes. So
few epochs cannot exclude a difference of a millisecond, which an operator with hours of data could find.

## The start, to a tenth of a millisecond

    taskset -c 6,7 cargo run --release -p sodalis-gateway --example upload_timing -- --generator-cpu 8

The example runs a gateway and its collector with epochs of 1 s, an offset of 250 ms and the default
layout. It sends the generator's outbreak, at a requested 2M records a second, in alternate blocks of ten
epochs, and saves the scan window (18 MB, 150 to 200 ms) in alternate epochs. The save starts 750 ms before
an upload, against 5.5 s in production. Mock groups record the first request, so TLS and the network are not
included. Other jobs shared the cores, at a load average of 40 to 155. Means cap each delay at 5 ms.

| Version | Uploads | Shift by traffic | Shift by a save | Standard error | p90 without and with traffic | p99 |
|---|---|---|---|---|---|---|
| Start from the present instant | 576 | 0.21 ms | 0.04 ms | 0.08 ms | 2.3 to 2.4, 2.4 to 4.7 ms | 4.7 to 4.9, 4.9 to 9.2 ms |
| Start from the close | 480 | 0.27 ms | -0.05 ms | 0.09 ms | 1.6, 3.0 to 4.1 ms | 4.7 to 4.8, 4.8 to 4.9 ms |
| The same, and a 0.1 ms slice set from outside | 385 | 0.02 ms | 0.10 ms | 0.07 ms | 1.8 to 1.9, 1.8 to 1.9 ms | 2.1 to 2.3, 4.8 to 5.1 ms |
| **The same, set by the gateway** | 528 | 0.07 ms | 0.01 ms | 0.06 ms | 2.3, 2.2 to 2.4 ms | 2.7, 4.7 to 4.9 ms |

Each version ran once, one after the other, so only the comparisons within a row are controlled.

- **The save shifts nothing that these runs resolve.** Traffic did.
- **My first guess was the rounding.** The start was the present instant plus the remaining whole
  milliseconds, so it carried the fraction at which the timer had finished the empty submission. That is a
  channel, and it is closed, but the shift stayed.
- **The shift was in the tail.** About a tenth of the uploads under traffic were 3 ms late, which fits a
  wait for the next scheduler tick on a busy core. From Linux 6.12 on, a waking thread with a shorter
  slice preempts the running one, and `sched_setattr` needs no privilege for it.
- **A smaller tail remains.** Between 1% and 10% of the uploads under traffic are still that late. I did
  not find out whether an idle host has it. A real-time priority or a reserved core should remove it.

## Delayed votes in a restart

A restart discards the reports that missed their upload. No simple fix keeps them:

| Option | Problem |
|---|---|
| Write a late report when it exists | The write happens only under load, and its size, up to 73 MB, is the traffic's |
| Write the standby submission in every epoch | A fixed size, but its shares are bound to one epoch, which has usually closed when the restart ends. A second stored submission also needs the durable choice that was rejected above |
| Write a fixed-size sketch in every epoch | It doubles the plaintext on the disk, and needs a merge of sketches, which the builder lacks |
| Write the reports at SIGTERM | No timing problem, but it does not cover a crash, and needs a stored format for reports |

A restart loses the open epoch's counts anyway, the scan window survives it, and delayed votes expire
after three epochs. So the loss is limited to sources that stopped in those epochs, and it stays.

## Hedging

A silent node must cost well under a second. A fixed hedge after 400 ms would fire in every healthy
epoch of the smallest cluster: 280 MB into 9 nodes at 0.7 Gbit/s takes about 350 ms before any
fsync, and a second copy adds to that congestion. So the gateway probes the node on the control
connection while it waits, and hedges early only on silence. In virtual time the tests bound the
time to three receipts at 100 ms for a refused connection, 500 ms for a silent node, and 1,250 ms for
a node that answers probes and stalls the upload.

I guessed that these fixed limits were far enough from normal operation. They were not: on a
saturated machine a 40-member run uploaded 10.7 MB per member and epoch instead of 7.08, probably
because slow nodes missed their probes. Both limits now rise with a decaying maximum of the
durations of successful attempts. The duration of the attempt counts, not of the whole upload, so
one stalled node with a fast neighbour leaves them low. In virtual time, a group that needs 1 s per
upload behind a slow link gets one copy from the second epoch on.

Retries still took some members to 7.78 MB in a soak run, on groups that were short of CPU time. The
probe now asks about the submission. A node that has the shares gets only the header again, which cuts
the uploads to a group of three that keeps failing from 12 to 3 in virtual time. If that node also has
a leader, the hedge waits 800 ms longer. This slows one failover, from a node that has received the
shares and then stalls while it answers probes. The soak run was not repeated for this change.

The first formula for spreading uploads left a hole in the last, incomplete triple of members, so one
node got two explicit components while another got none. A test with four members found it.

## A full disk

The design writes the outbox before sending. Refusing to upload without it would turn a full disk
into a missing member. The outbox exists to resend and to prevent a second submission, and the second
purpose holds without it, because a process never submits for an epoch that closed before it started.
So a failed write is logged, and the upload continues.

## When the shards are ready in 0.2.0

| Traffic, on two cores of a shared machine | First shard ready | Last shard ready |
|---|---|---|
| A spoofed flood of 5M records/s | 74 ms, at most 109 | 110 ms, at most 133 |
| An outbreak of 1M /24s | 37 ms, at most 77 | 88 ms, at most 148 |

These are the median and maximum of four and eight epochs, from
`cargo run --release -p sodalis-gateway --example upload_timing`. On slower or busier cores, an outbreak
or a flood takes the late slot.

A timely upload resets a doubled late slot, and so does a result that is published without the member. A gateway's
consortium time stays within 0.4 s of a wall clock that one group confirms, so a lying group cannot use another group's wrong clock.
