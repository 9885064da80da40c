# Parity instead of the standby's copy

**Not in the product.** It saves a quarter to two fifths of a group's received bytes, but makes a node's loss slower and a member's upload larger.

## Problem

Every shard is [copied to a standby](second-copy.md), so a group receives each upload twice. On links of 2 Gbit/s those bytes decide when the manifest is ready.

## What was built

[`experiments/parity`](../experiments/parity) has three schemes. In the two with parity, a gateway splits each node's part into one chunk for every other node, and sends each node the XOR of the chunks that the others have for it. A group of `n` nodes then receives `n / (n - 1)` uploads instead of 2.

A member's false parity passes every commitment, and shows only after a node's loss. With one node lost in each group, that would fail the epoch. The checked scheme closes this before the `Accept`: each node returns a GMAC of every chunk under a key that only the group knows. GMAC is affine, so the tags of a true parity cancel. The experiment's test shows both the lost part and its detection.

## Results

The nodes are threads on loopback TCP with AES-GCM, and hash each upload once. There is no call layer and no circuit. Each cell has three alternating runs on a busy machine, and every restored part equalled the original.

| Case | Scheme | A member's upload, MB | Received, MB | Uploads, CPU-seconds | Restoring a node: MB, CPU-seconds |
| --- | --- | ---: | ---: | --- | --- |
| 400 members, 3 nodes, 4.1 MB | Copy | 8.2 | 2,181 | 1.5, 2.2, 2.2 | None |
| | Parity | 12.3 | 1,635 | 0.8, 0.9, 1.5 | 363; 0.4 to 0.6 |
| | Checked parity | 12.3 | 1,635 | 1.3, 1.4, 1.5 | 363; 0.5 to 0.6 |
| 2,000 members, 8 nodes, 1.4 MB | Copy | 2.8 | 3,732 | 2.9, 3.7, 3.8 | None |
| | Parity | 3.2 | 2,132 | 1.1, 1.6, 1.6 | 1,399; 1.8 to 3.5 |
| | Checked parity | 3.2 | 2,132 | 1.4, 1.5, 1.8 | 1,399; 2.3 to 2.9 |

## Why the copy stays

- **A lost node costs more.** A standby evaluates at once. With parity, each survivor first receives about 190 MB in both cases, which takes 0.8 s at 2 Gbit/s.
- **Any second fault during that time loses more.** Restoring needs all other nodes, so two lost nodes lose both parts whole. With copies and 8 nodes, they lose a seventh of each.
- **Parity depends on the roster.** A gateway would have to send new parity after each roster change, and nodes of unequal weight need padding. A copy moves inside the group.
- **The upload exceeds its limits** of 8.5 MB, and of 3 MB in the large layout.

With 8 or more nodes the gain is real: 43% of the bytes and about 2 CPU-seconds. It is worth another look if links, and not faults, limit a consortium of that size.
