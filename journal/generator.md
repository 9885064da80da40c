# The generator and its ground truth

**Problem.** A benchmark must check every answer at up to 400 members and 1.2B records a second.
Each member's traffic is sent from its own machine, and the contributors are known only afterwards.

## Where the ground truth comes from

| Option | Outcome |
| --- | --- |
| Run the product's detector on the same records | Not built: it would share the detector's bugs. |
| A second, simple detector on the records | Not built: it costs time per record, and one epoch at 400 members has 12B. |
| Apply the rules to a model of sources | Chosen. |

The model is one pure function from (seed, source prefix, member, epoch) to sampled packets per host.
A generator renders it as records for one member. The ground truth evaluates it for one prefix across
the contributors, and walks back through the scan window only while a count is below the threshold.
Neither keeps state. One epoch takes 0.53 CPU-seconds at 40 members and 4.15 at 400; an outbreak
takes 11.3 and 38.2.

The price is that traffic which the model calls harmless must really be harmless under the rules. I
got that wrong twice:

1. **Scans became SYN floods.** Each member first had a /20 of unused space. About 250,000 probes
   sampled at 1:1000 put its 16 /24s far above 100,000 packets a second, so the detector rightly
   added `flood` to about 500 sources. Members now share an unused /8, probes step across its /24s,
   and scans of one address's ports are capped. A real member with a small, heavily scanned unused
   range will see the same effect.
2. **Backscatter became an ICMP flood.** All 500 victims answered the same few addresses. That stayed
   below the threshold in 10-second epochs, and crossed it in a run with 4-second epochs. A test now
   uses 1-second epochs, where the threshold is 50 sampled packets.

In 0.4.0 it happened a third time. Scenario `light` with seed 1 and 10 members differed from epoch 33 to 36, because one member cast no vote for a ping flooder in epoch 31.
The detector was right by its rules: the flooder had 10 samples of 84-byte pings, and the model's senders with 9 samples formed a
[crowd](../docs/concepts/detection.md#senders-that-are-spared) around it. That needs a member with very few flooders. The flooders now send 128 bytes, which no crowd excuses, and
six seeds of 100 epochs equal the ground truth.

The first comparison also found a product bug. In an outbreak, 5.5M probes reached the detector's
default memory limit, and 132,735 of about 1.09M expected sources were missing. The detector now
gives up detail before sources.

Other simplifications keep the ground truth exact: no two IPv6 sources share a /24, no source both
scans and floods, and spoofed addresses avoid the modelled prefixes. Those cases rest on the
detector's own tests.

## Sending

The plan was to send pre-encoded ordinary records from a ring. I dropped it before building it: at
3M records a second, a ring of 16,000 records repeats each SYN 190 times a second from one source to
one /24, which at 1:1000 is a flood. Each record is therefore drawn from two hashes and encoded on
the fly, and 44 datagrams go out in one `sendmsg` with UDP segmentation offload.

| Records per CPU-second, loopback, one run | IPFIX | NetFlow v9 | NetFlow v5 | sFlow |
| --- | --- | --- | --- | --- |
| `typical` | 19.0M | 22.7M | 18.2M | 6.7M |
| `spoofed-flood` | 17.9M | 21.7M | 17.4M | 6.8M |
| `outbreak` | 17.7M | 20.8M | 18.4M | 6.0M |

The requirement was 5M, so I did not optimize further. The receiving socket was full in this
measurement, which makes delivery somewhat cheaper. A first measurement by wall clock, with over 100
runnable threads on 32 cores, gave 2.5M to 4.3M and was discarded.

## Test clusters

- **Ports.** Binding port 0 and closing the socket races with other tests and with outgoing
  connections. A cluster instead locks blocks below the ephemeral range, with one UDP socket each.
- **Cleanup after SIGKILL.** Each child asks the kernel for SIGKILL on its parent's death, which needs
  no `unsafe` when the child makes the call. A shell that waits on a pipe removes the directory.
- **Threads.** Each process started about 72 threads on 32 cores, so 12 parallel tests would start
  13,000. Processes now share the cores, and at most 4 test clusters run at once.
- **Tests without timing assertions.** Hand-written records lie between marker sources that exactly
  three members report. An epoch that lacks a marker was disturbed by load, and is repeated.

## Speed of the finished generator

One generator sends 37M to 52M IPFIX or NetFlow records per CPU-second over loopback, or 14M sFlow
samples, without pacing and to a full socket, in three runs on an idle AMD EPYC (Zen 3) virtual machine.
The ground truth of one `typical` epoch takes 0.4 CPU-seconds at 40 members and 3 at 400; in `outbreak`,
8 and 31, in one run on a loaded one. The figures come from
`cargo run --release -p sodalis-generator --example generator_speed`.

## The traffic in 0.2.0

At a mean of 3M records a second, the members' rates fall from 5M to 2M. In the spoofed scenarios the rates are equal, flood sources
send 100 samples or more, and scanners 50 probes or more.

Every scenario also has traffic that must release nothing: sources one probe or packet below a
threshold, sources that one member sees, backscatter, and CDN, QUIC and resolver traffic above the
flood threshold by volume. Member `n` sees a share of `n^-0.8` of the Zipf sources. Members sample
1 in 512 to 1 in 2,000 packets, and every third has an active timeout of three epochs.

The records that decide a result are sent between 10% and 60% of the epoch. Ordinary records fill
the rest of the rate. After a stall, a generator catches up at 2.5 times its rate. It omits ordinary
records while it is a tenth of an epoch behind, and sends nothing after the close. So compare
`records_per_second` in the output with the rate that you asked for.

Results are checked after the run. In a run longer than half of `--retention` they are checked as they
arrive, which costs CPU time on the machine and at the gateways.

- `--starve a1,m03` lets these processes run for 10 ms of every 100, or `--starve-percent`, from 100 ms
  before the first timed close.
- `--leader-faults kill,pause` gives each epoch the next fault and the next group, at a seeded instant from
  100 ms before the close to 900 ms after it. The leader restarts or continues 4 s later.

Times around the close are for 10 s epochs, and scale with the epoch length. The CPU and byte figures omit a
process that was killed.
