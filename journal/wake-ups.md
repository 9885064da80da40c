# An aggregator's CPU time outside the circuits

**Problem.** A group of 8 nodes with 40 members takes 3.8 to 4.1 CPU-seconds an epoch on separate machines, against a
target of 1.5. Two thirds of that are not circuits. **The changes below did not close that gap.**

The runs use [`upload_load`](large-uploads.md#method) with all three groups, empty sketches, and no gateway's polls
for status or results. Forty real gateways overloaded the cores. The machine was shared, and CPU times vary by 15%.

## Where it went

Milliseconds a group and epoch at `2e8d665`, under `perf`, which adds about a tenth:

| Threads | Kernel | Async runtime | TLS | Allocator | Hashing and copies | Other |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Control | 310 | 165 | 40 | 40 | 10 | 190 |
| Bulk | 265 | 60 | 70 | 35 | 55 | 65 |

The compute threads had another 850 ms, and the disk threads 30. About half of the control threads' time fell between
epochs. With real gateways and slow epochs, the CPU probe's busy loop was 0.7 s more.

A byte costs about 0.7 ns to receive: the kernel's copy, decryption, three copies in user space, and the hash. That is
0.15 s for a group's 230 MB. The rest is wake-ups. The I/O threads have 9,200 an epoch, at about 110 µs each, although a
whole call takes 35 µs in [a loop](call-layer.md). The profile is flat, which suggests cold caches. So the roofline of
this design is about 0.15 s plus 4,500 calls at 35 µs, or 0.3 s, and the I/O threads take 1.1 s.

| Woken thread and cause | Before | With the control poll lane and the ticks |
| --- | ---: | ---: |
| Control, by a timer | 2,280 | 2,280 |
| Control, by a packet | 1,540 | 1,870 |
| Control, by another thread | 1,060 | 830 |
| Bulk, by a packet | 2,080 | 1,180 |
| Bulk, by a timer | 610 | 230 |
| Bulk, by another thread | 960 | 420 |

## Changes

| Change | Gain |
| --- | --- |
| Probes and their 23 round trips stay on the control thread; periodic timers share ticks; gate messages are acknowledged every 100 ms instead of 50 | Together, 1,400 wake-ups of 9,600 in one pair of runs, and no CPU time |
| An idle node checks for stalls every 600 ms instead of 100, and has no timer for its demotion | About 700 wake-ups of the control threads, between runs on other cores |
| A party's bulk polls read the thread's CPU clock only once an eighth of its budget is used | Two system calls a poll; the clock left the profile, where it had 3% to 4% of the bulk threads |
| The replica's status shares its node list, and an upload finds its member's index without a scan | Not timed; the scan had 2% to 7% of the bulk threads with 1,000 members |
| Old shares are zeroized on a compute thread | No CPU time. The control thread no longer stops for it. |

All together, three alternating runs of two epochs on 6 cores. The newer commit also has other changes to the circuits.

| | `2e8d665` | After |
| --- | --- | --- |
| Control and bulk threads, CPU-seconds | 1.24, 1.10, 1.14 | 1.13, 1.06, 1.15 |
| Their wake-ups | 8,980, 9,220, 9,610 | 7,630, 7,560, 7,890 |
| The whole group, CPU-seconds | 2.18, 1.88, 1.99 | 1.85, 1.77, 1.84 |
| System calls of the whole group, in the first run | 46,300 | 27,000 |
| Close to the group's vote, ms | 687 to 811 | 717 to 865 |

Wake-ups fell by 17%. The ranges of the I/O threads' CPU time overlap, so **no gain in it is established**. The vote was
36 ms later on average, on cores that all 24 nodes saturate; the ranges overlap.

## Wrong guesses

- **Timers on common ticks wake a thread once.** Tokio's timer wheel also wakes it at the preceding multiple of 64 ms,
  to move the timer to a finer level. Aligning them changed nothing until the frequent one became rare.
- **Moving a call off the bulk thread saves its share of the time.** Most of that time moved with it.

## Not built

| Option | Why |
| --- | --- |
| The engine writes gate messages to the socket itself | It would save 640 wake-ups, and put TLS sessions behind a lock that compute threads hold. |
| All shards for one node in one slot, with 40 members | It would save up to 400 wake-ups, but delay the first shards by up to 100 ms. |
| `SO_RCVLOWAT` for the rest of a frame | Loopback delivers whole frames, so it could not be measured. |
