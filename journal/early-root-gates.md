# Root gates as shards arrive

## Problem

The root circuit is about 80 MB a group, and started only after the manifest, while the links between groups idled during the uploads.

## Design

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| State between batches | Carry-save columns, one layer a round. A test shows equal gate bytes for batches of 1, 2, 5 and 12. | A saturating counter: up to 3 gates a member and cell |
| Agreement on a batch | Ids announced by all three, in the round of the previous layer | A proposer: one more round, and it chooses alone |
| Waiting when idle | The party that lacks something waits for its own next event | Polling, which never ends in a simulation without delay; waiting on peers too, which needs a cancellable receive |
| A shard outside the manifest | Discard all gates unverified | Subtracting it, which verifies gates on an input that does not count |
| The last OR layers | Two-input gates | Wide gates: 5 more bits a cell take about as long as the 2 rounds that they save |

Each rule was removed in turn, and a test then failed: withholding reports, discarding with fresh keys, the announcement with the last gates, comparing context digests, comparing manifests, and binding ids to the challenges.

## Result

`descent typical 40`, three seeds, alternating with 0.1.0 on a shared Zen 5. The new figures include prepared levels and conditional openings.

| | 0.1.0 | Early gates and witness alone (one run) | All |
| --- | --- | --- | --- |
| Rounds after the manifest, IPv4 and IPv6 | 22, 41 | 17, 40 | 12, 20 |
| MB after the manifest | 97 | Not separated | 17 |
| CPU-seconds after the manifest | 0.60, 0.67, 0.62 | Not separated | 0.18, 0.19, 0.13 |
| CPU-seconds in all | 0.60, 0.67, 0.62 | 0.87 | 0.83, 0.82, 0.60 |

The work moved; it did not shrink. The model also assumes that the gates keep up with the arrivals. On 24 four-core nodes they did not: the first shards ended 150 ms after the manifest, and the last 250 to 430 ms.

## Shard counts

The allocated /12s shrink the IPv6 root from 262,144 to 5,632 bytes, and its shard from 18% to 11% of a sketch. No way was found to split that shard by default:

| Split | Problem |
| --- | --- |
| By /24, dividing the rows | A busy /24 gets fewer rows |
| By /24, with all rows in each shard | Every shard is as large as the single one |
| By a hash of the /48 | Each shard opens its own /24s, /32s and /40s, which the result does not show. With a hash that changes every epoch, they would identify unreleased /48s. |
| Strides of 4 bits, for a table several times smaller | New levels in the result format, and twice the rounds |

So IPv4 needs only enough shards that no node has much more than that 11%: with 32, the fullest of 8 nodes has 14%, and with 64 the fullest of 16 has the IPv6 shard alone.
