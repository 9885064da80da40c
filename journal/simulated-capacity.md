# Capacity in the simulation

**Problem.** Simulated links and CPUs were infinitely fast, so no test saw a slow node or a retry that
multiplied the load. Both were found only on real machines.

## Model

Each direction of a link is one queue, in which every busy connection has one chunk of 128 KiB. A small
message waits for at most the link's buffer. A packet-level model was set aside for its cost: a mixed seed
takes about 1.5 CPU-seconds in a development build as it is.

## Calibration

Against the reference run of 0.1.0, with its data plane, 40 members and the full layout. Milliseconds:

| Link, Mbit/s | ns a byte, ns a gate byte | Upload to accept | Seal to vote | Upload to result |
| ---: | --- | ---: | ---: | ---: |
| Measured | | 480 | 839 | 1,396 |
| 720 | 3, 10 | | 521 | 976 |
| 490 | 4, 13 | | 590 | 1,172 |
| **580** | **4, 15** | 495 | 566 | 1,072 |

The rate was fitted to the first stage, and the CPU costs to 2.84 CPU-seconds a group. The evaluation stays a
third too fast: the real one waits for its slowest machine and has 8,000 sources. Without a new fit, the
streamed data plane took 746 ms here and 791 ms on the reference cluster.

## Scaling a small layout

The full layout costs 4 CPU-seconds an epoch at 40 members, so sweeps multiply the bytes of a small one.

- One factor for all attachments overstated uploads by 18%, and prepared gates several times. Shares and
  gates now have their own factors, and seeds, proofs and gates before the close have none.
- With the linear merge, the small layout sent 660 MB of gates where the full one sends 173 MB. Large
  clusters therefore use the full layout.
- The minimal layout has four shards, so 40 members take 1.8 s with it. Only sweeps of up to 7 members use it.

## What it found

- A former leader with a disk delay of 4 s or more kept a healthy member's header until the seal. Gateways
  now move a header that makes no progress.
- With those 660 MB of gates, an evaluation outlasted the delay after which shares are copied. The copies
  added 915 MB to the same links, and the epoch took 16.6 s.
- At a cold start with 1,000 members, healthy nodes were demoted for their link rate while uploads filled
  their links.
- Loss of 1% to 4% stays below the demotion threshold, and keeps epochs at 2 to 3.5 s. That overstates it,
  because real TCP repairs most such losses without a timeout.

## Preparation that was charged as root gates

In 12 of 9,996 `mixed` seeds, a group sent 400 to 560% of a healthy epoch's bytes. Wrong guess: repeated attempts
or messages. The error was the model's. It multiplied every gate byte after the close by 351, to stand for the default
layout. The gates that [prepare the levels](prepared-levels.md) do not grow with the root, and a group that restarts
shortly before the close still sends them after it.

The model now recognizes them by the engine's announcements, and not by the time. With that change alone, and the same
limit, the ten `majority-loss` seeds fell from 243–538% to 25–90%. The two `bad-links` seeds no longer failed before it.
