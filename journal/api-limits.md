# API clients and the submission

## Problem

With a gateway on 2 CPUs, 16 clients that downloaded the blocklist in a loop made 9 of 10 epochs wrong.
Each response was encoded on a blocking thread at nice 0, and sketches were built at nice 19. And 300
clients that opened `/v1/stream` and never read cost 790 MiB: a thread and over 1 MB of buffers each.

## CPU

| Option | Verdict |
|---|---|
| Encode on the compute threads | Rejected on paper: a job is not preempted, and decoding an outbreak takes longer than the upload offset |
| A request rate limit | Rejected on paper: one request costs 0.3 ms to 500 ms |
| A runtime of its own under `SCHED_IDLE` | Chosen. The blocklist and history get a second one, so that clients cannot stall expiries |

An idle thread must not hold what the close needs. `explain` took the detector's lock, so that call runs on
the compute threads, one at a time. The cost is that the API is slow while other work saturates all cores.
An idle thread can also be preempted while it reads the ledger, and so delay a result, but not an upload.

## Memory

A limit on concurrent downloads would let four stalled clients lock out the rest. Instead, responses
share what they hold, and each distinct value is charged once to a 256 MiB budget. Results are encoded
in 16 KiB chunks without a thread. `TCP_USER_TIMEOUT` closes a stalled connection, with no timer in the code.

## Measured

One run with six members and 30,000 sources an epoch, on a shared machine. The gateway and its clients
had the same two cores, with default settings. The two changes were measured only together.

| Load | Outcome |
|---|---|
| 16 download loops for 100 s | 6,758 downloads, none refused. All 10 epochs had every source and member, and no sketch was late. The mean time to a sketch was 42 ms, against 34 ms afterwards |
| 300 stalled streams | 2 MiB more resident memory, after the downloads had added 79 MiB. All were closed within 80 s |

## Revision for 0.4.0

Three of these choices failed under a botnet.

| Fault | Cause | Change |
|---|---|---|
| The API and `/healthz` stalled for up to 40 s on saturated cores | `SCHED_IDLE` has the weight 3, against 335 for each compute thread | Niceness 10 (weight 110) with `SCHED_BATCH`, which preempts no thread |
| 88 of 600 bouncers got no answer | Kept-alive connections held all 512 slots | 2,048 slots, and a new client evicts the longest idle connection |
| Six slow streams delayed a fast one by 51 s | Each held another decoded result in the shared budget, for which the newest had to wait | Results are serialized once into compressed chunks, with a limit of their own. At that limit the oldest readers are disconnected. |

Switching to `SCHED_IDLE` only around the close was rejected on paper: an unprivileged thread cannot leave that policy again.
The cost of the higher weight is that busy clients slow the sketch. One busy API thread takes a quarter of a compute thread's core.
