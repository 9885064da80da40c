# A flood that exceeds a collector's link

## Problem

The gateway waits for a collector whose link is working but full. In a large flood the member was therefore absent, just when
its votes mattered. [Truncating the backlog](bugs/flood-marks-slow-link.md) had been rejected, because the position of the cut
shows a prober how many records preceded its own.

## Decision

When the link has proved too narrow, and the queue cannot drain by the close, the collector samples records again.

- It samples packets, not records. Keeping one record in 16 and multiplying its packets would make a light sender look heavy.
- Each destination /24 gets an equal share of the link, so only flooded destinations lose records.
- The scan rule counts records and cannot scale them. Probes of unused space therefore take part only if the link had a backlog
  while their epoch was open. Keeping them always made the member absent in a flood of its unused space.
- The loss is secret on a healthy link, and names the member on one that is below its configured rate.

In simulation, floods of twice the capacity of links of 41 to 100 Mbit/s made the close miss its limit of 916 ms. Now every
close meets it, and no probe is missing.

## What remains

A flooder can estimate the factor from the packets that its light sources need for a listing. That gives the ratio of the
member's suspicious records to its link's capacity, within a factor of two, and only while the link is full. The member's absence
showed the same boundary before. We have not measured this with a simulated prober.

A burst of probes in the last instant of an epoch still makes the member late. On a link with over 0.5 s of delay, raising the rate can still make it partial.
