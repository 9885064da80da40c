# Checks against sweeps

## Problem

The density check sampled 256 of the 2,097,152 IPv6 root cells. Allocated space is under 2% of them, so a member that voted for all of it, with tables of ones, passed and exposed every /64 that two others reported. The check also took about ten rounds after the manifest, and its sample came from the manifest's hash, which the last member can grind.

## The root

| Option | Outcome |
| --- | --- |
| Toss a coin after the manifest, and count 2,048 samples | Not built. It adds a round to the ten. |
| Toss a coin for each batch of arrivals | Not built. A member that also runs a group sees its sample, and withholds its header if it would fail. |
| Fewer samples | Not built. It would allow a sweep of IPv4 in 4 or 5 epochs. |
| Derive the sample from the root's commitments, and let the member supply the adders' carries | Chosen. One layer of gates, at arrival. |

A member can try many commitments, so the sample grew to 14,336 cells. One cell in 8 then passes with less than 2^-90 for each try; 8,192 samples would give about 2^-41. The witness is 1.8 KB a shard, and its gates are 1.6% of the root's.

A first version also sampled half of the smaller IPv6 root. A sweep of one /12 has 2,048 expected samples against a limit of 2,060, and passed the test that was meant to catch it. Small roots are now counted exactly.

## Below the root

A smaller root is not enough: an honest member may vote for 3,465 /24s, which is most of a /12.

| Option | Outcome |
| --- | --- |
| Sample the tables' density | Not built. A full honest table is as dense as random bytes. |
| Count each member's votes among a level's children | Not built. A small frontier stays below any honest capacity, and a count is deep. |
| A fingerprint in each row, checked for each released prefix that the member voted for | Chosen. 8 gates for each prefix and member, and 157 KB an upload. |

Opening the verdict before its proofs would have saved a round at each level, but breaks the rule that nothing unverified is opened. The [conditional opening](../crates/sodalis-mpc/PROTOCOL.md#conditional-openings) saves it instead.

Sources have no fingerprint check, because a source may have a vote without a row. A member with valid rows under prefixes that it knows can still vote for all their children. It is named at the next level, unless those children are hosts.
