# Control traffic, and the cost of a message

**Problem.** A group of 8 nodes used 4.6 CPU-seconds an epoch against a target of 2, and
[a third of it between epochs](idle-measurements.md). The Raft leader's calls and the group's fsyncs
grew with members times nodes. A small call costs 100 to 200 µs over both ends on these machines,
mostly in wake-ups and cold caches, so the number of calls matters and their size does not.

## Changes

Calls are per group and 10-second epoch, at 40 members and 8 nodes. "Before" is computed from the old
intervals. "After" was counted with `RUST_LOG=sodalis_net=trace`, in an epoch that was in progress
for 4.5 s.

| Change | Before | After |
| --- | ---: | ---: |
| A Raft learner gets a heartbeat every 1.7 s. It gets an entry at once only if it must act on it or proposed it, and otherwise within 0.5 s. | 700 heartbeats, and up to 2 calls for each entry and node | 290 in all |
| A learner acknowledges entries before they are durable, and writes every 5 s. | Up to 45 fsyncs a learner | 2, computed |
| Proposals from other nodes share one entry every 5 ms. | An entry for each | Not counted |
| Probes are long polls: 200 ms from 0.8 s before the close until the entry, otherwise 2 or 4 s. A crash fails one at once. | 445 | 252 |
| A ledger poll waits until its epoch is due. | 320 | 192 |
| A configuration poll waits 20 s instead of 5. | 107 | 30, computed |
| A gateway polls the status twice between epochs, and the leader the other groups' clocks every 5 s. | 460, without the probes of uploads | 383 with them |
| A settled bulletin is repeated every 4 s. | Over 150 | 94 |
| A link sends heartbeats only for an overdue call, or after 30 s. TCP keepalive watches it otherwise. | One every 1 to 4 s and 20 timer ticks, on each link | Not counted |
| One I/O thread runs on the main thread, and disk threads outlive an epoch. | | |

At 64 nodes and 40 members, a group made 1,000 to 1,450 Raft calls and 1,400 to 2,300 probes an
epoch. Heartbeats alone were 6,300 before.

Three changes concern latency. None of their gains was measured, because loopback has no link to fill.

- **Every gateway polled a voter for its results**, because it kept its first peer, a configured
  endpoint. With 400 members, three nodes of a group sent all bodies. Rendezvous hashing spreads them.
- The leader sent the body to every node. Now the nodes that have it double with each transfer.
- Gate messages of up to 14 KB use the control connection, and nodes connect to their own group
  before their first epoch.

## Measurements

`sodalis benchmark --members 40 --records-per-second 2000 --epochs 3`, on 8 cores of a Zen 5 virtual
machine at load averages of 55 to 150. Versions alternated. The compute threads' time for the same
work varied from 0.68 to 1.44 s, so a difference below 30% is noise. The changes in the table were
timed together, **not one by one**. Idle figures cover 6.0 to 8.5 s after the close.

| Nodes | Version | CPU-seconds per group and epoch | Idle CPU, ms/s | Idle context switches a second |
| ---: | --- | --- | --- | --- |
| 8 | Before | 4.45, 3.09, 4.03 | 106 to 178 | 944 to 1,097 |
| 8 | `ea412ad`'s changes | 3.25, 1.97, 2.64 | 25 to 61 | 195 to 287 |
| 3 | Before | 2.53, 2.84, 2.89 | 56 to 70 | 426 to 507 |
| 3 | `ea412ad`'s changes | 2.38, 2.52, 2.58 | 21 to 48 | 121 to 169 |

Acknowledging gate messages every 50 ms, switched on and off in `87c2b17` with 8 nodes and an upload
offset of 1.5 s:

| Acknowledgement | CPU-seconds | Write calls an epoch |
| --- | --- | --- |
| At once | 3.14, 3.28, 2.95 | 10,512 to 11,095 |
| Every 50 ms | 2.50, 2.88, 2.48 | 9,587 to 9,966 |

The write calls fell by 10%. The CPU time fell by more than they explain, because the load differed.
**The target is missed on this machine.** Of those 2.5 s, the I/O thread has 47%, the compute threads
42% and the disk threads 11%. With 3 nodes, the same build took 2.32, 2.20 and 1.93 s.

## What failed, or was not built

| Attempt | Result |
| --- | --- |
| One vectored write for a share file | Worse, and reverted. The disk threads took 0.68 to 0.77 s in five of six epochs, against 0.18 to 0.28 in six. An earlier run had 0.24 s, and the two builds differed in more than this. Larger page cache folios are the suspected cause. Three of the six runs had wrong answers, presumably from late sketches at the default offset; their logs were not kept. |
| glibc's allocator below 32 KiB | No gain: allocation was 5.0% of the samples against 5.7%, one run each. |
| rustls's unbuffered API, and not zeroing gate messages | Not built. The guess that copies dominate was wrong: `memmove` and `memset` on the I/O thread are 2% to 4% of the samples, and rustls 2%. |
| Slower heartbeats between voters while idle | Not built. They are about half of the remaining idle calls, but openraft's election timeout is fixed at the start. |
| Sealing in the entry of the last `Accept`, and serving an entry before its fsync | Not built. Each saves one fsync. By reading, the control path has no timer but the 5 ms of a batch, and 15 ms before a gateway downloads a body that was not attached. |
| 200 members and 16 nodes a group on 8 cores | Void. The cores were saturated and the groups lost their leaders. No function that grows with the square of the members stood out in the profile. |

What still grows as members times nodes is `shares.store`: 2,600 calls at 40 members and 64 nodes.
A look-up of missing shares asks every node, and made 30,000 calls in 10 s under overload.

## The control path of a streamed epoch

| Part | Raft commits | Trips between sites | Other fsyncs | Reference cluster, median |
| --- | ---: | ---: | ---: | ---: |
| Last committed `Accept` to the manifest at the last evaluator | 2 | 1 | 0 | 28 ms |
| `Vote` to the result at a gateway | 3 | 3 | 1 | 56 ms |

These are from one run of 10 epochs, with fsyncs of about 5 ms and round trips of 3 ms within a group. No
step waits for a tick. The remaining fsync, of the node's ledger, was removed afterwards: the entry is
already durable in the Raft log. That gain was not measured by itself.

| Not built | Why |
| --- | --- |
| Sign the entry with the vote | Two signed results and one abort could then be neither published nor failed. |
| Sign before `Finalize` commits | A faulty group can show the next leader an abort, and the group would sign twice. |
| Seal in the last `Accept`'s entry | Saves one commit, but puts the straggler rules into the stored state machine. |
| Assemble the entry at every node | Saves the `Adopt` commit, but sends every statement to every node. |
| Omit the roster from status replies | About 1 KB a reply at 16 nodes, against 2.3 MB of shares a member. |
| A persistent map for the accepted set | It is cloned once for each batch, at most every 5 ms, not for each `Accept`. |

At 1,000 members a manifest has 38 KB. The log held it three times, and now holds only its difference
from the group's own seal. Statements drop the seal after a commit vote, and the last entry once the
receiver has it. Polls attach a body only up to 16 MiB divided by the member count; gateways download a
larger one once, from a node that their position in the member list selects.
