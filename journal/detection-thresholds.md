# The scan window and the thresholds

## Problem

At 1-in-1,000 sampling, an unused /16 sees 1 in 65 million packets of a scanner of all IPv4. Five
probes in one 10 s epoch then need 33M packets a second. A longer window or a lower threshold finds
slower scanners, but also lists hosts that send a stray packet now and then.

## Measurement

`examples/sensitivity`: 40 members with an unsampled /16 each, 30 minutes, 100 scanners, and 500
innocent hosts that send one stray packet to each member every 10 minutes. That stray rate is an
assumption, not a measurement of the Internet, and the false listings depend strongly on it.

| Window | Probes | Recall at 300 packets/s | 1,000 | 3,000 | 10,000 | False listings |
| --- | --- | --- | --- | --- | --- | --- |
| 10 s | 5 | 0% | 0% | 0% | 100% | 0 |
| 60 s | 5 | 0% | 1% | 100% | 100% | 0 |
| 600 s | 1 | 100% | 100% | 100% | 100% | 499 |
| 600 s | 3 | 100% | 100% | 100% | 100% | 40 |
| **600 s** | **5** | 82% | 100% | 100% | 100% | 0 |
| 600 s | 10 | 0% | 100% | 100% | 100% | 0 |
| 1,800 s | 5 | 100% | 100% | 100% | 100% | 29 |

600 s with 5 probes is the most sensitive setting tried that lists no innocent host. Going further
gains little, because three members must also see a probe in the same epoch.

## Flood thresholds

These were not tuned. 100,000 packets a second is 1,000 samples an epoch at 1 in 1,000 and 100 at 1 in
10,000, so the estimate is within 3% and 10% at one standard deviation. Ten samples from a source are
1,000 packets a second at 1 in 1,000. The measured cost of sampling: reflectors of 2,000 packets a
second are never listed at 1 in 10,000.

## UDP to random ports

A sampled media stream and a random-port flood give the same record: one packet between two high
ports. The difference is in the set. A flood hardly repeats a port and has many ports for each
address; streams repeat theirs, or have about one for each address. A NAT pool that receives 100,000
media packets a second in thousands of streams can still pass both tests, which is what overrides are
for. No real media trace was available, so the tests use synthetic streams.

Guessing SYN floods from packet size, for exporters without flags, was set aside: a sampled bare ACK
has the same size, so a CDN's clients would be listed.

## Long flows

Dividing a record evenly over at most six epochs would make a 30-minute flow look 30 times as fast as
it was. A record therefore counts at its mean rate. The surprise was a 15 s active timeout: records do
not carry their offset in the epoch, so a steady flow fills epochs with 10, 15 and 5 s of packets, and
a reflector at twice the threshold is listed in 64% of the epochs, against 98% at 1 s or 60 s.

## The figure of scanner rates

The figures come from the real detectors of 40 members, fed with simulated records for 30 minutes.
100 scanners draw their targets uniformly from all of IPv4. 500 innocent hosts send one stray packet
to each member's unused space every 10 minutes, and 500 victims send backscatter every minute. Delays
end at the close of the releasing epoch; add the [time from close to result](../docs/performance.md).

With an unsampled /16 at each member, recall is 95% from 560 packets a second, and the median delay is 60 s
from 3,200. A /20 needs 5,600 and 56,000, and a /12 needs 32 and 320. Sampling multiplies these by about its
interval. Rates were tried in steps of 10^0.25, with an exporter timeout of 1 s. No innocent host was listed.

## Attributes and activity

The attributes of a /24 or /48 describe its records in this epoch, under each rule that it met:
services probed, estimated packets, distinct destinations, distinct ports and flooded destinations. A
level is the highest over those rules. The activity votes cover the ports and addresses that reported
scanners probed, and each vector's excess at flooded destinations, with the noise of the threshold.
