# An idle gateway's CPU time

**Problem.** A gateway without traffic should take a third of the CPU time of 0.3.0's. It took a tenth more. **The changes below do not reach the target.**

The figures are the threads' `schedstat`, averaged over three epochs and over the five gateways of `sodalis cluster up`, on four shared CPUs. The variants ran side by side, three times.

| Variant | Milliseconds in an epoch | Wake-ups |
| --- | --- | ---: |
| 0.3.0 | 107, 109, 118 | 1,620 |
| `ec810099` | 115, 124, 124 | 1,760 |
| Without separate collectors, silence is measured every 500 ms instead of 100, and wakes no other task | 100, 106, 108 | 1,540 |
| And the clock is polled for an unsupported version only once the history has one | 95, 99, 103 | 1,450 |
| And the main future runs on a worker thread (rejected) | 98, 104, 106 | 1,410 |

We guessed that the main thread's second wake-up for each timer was the largest part. Its time only moved to the workers. The listener and the compute threads would also have
inherited a worker's short time slice, which would defeat its [purpose](upload-timing.md). One worker instead of four saved about 8 ms in one run. It was not taken,
because the frames of separate collectors would then share that thread with the upload's timer.

## What remains

A wake-up costs about 60 µs on this virtual machine, and the profile is flat.

| Part | ms | Why it stays |
| --- | ---: | --- |
| The upload of 8 MB, the receipts and the result | 33 | An idle member must send what a busy one sends. |
| The listener, which wakes every 25 ms | 18 | Its readings tell a pause from a full socket. With a longer wait, traffic could decide whether a member is marked as partial. |
| The filler, and the [heap reserve](gateway-memory.md) | 10 | |
| Status polls, and about ten timers of 0.5 to 2 s | 35 | Not tried: one shared tick, and inotify for the watched files |

The first three parts alone exceed a third of 0.3.0's time. The roofline of 20 ms counts the bytes, and none of the wake-ups that the upload's slots and replies need.
