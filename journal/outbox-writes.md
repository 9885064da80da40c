# When a gateway stores its shares

## Problem

A gateway wrote 4.7 MB in a typical epoch, against a target of 1.5. Of that, 4.1 MB were the shares of its submission, which it stored so that it could finish the upload after a crash, and deleted a second later.

## Options

| Option | Verdict |
| --- | --- |
| Store the seeds and the compressed sketch | Rejected on paper. A ribbon table is dense from a small fraction of its capacity on, so typical traffic would hardly compress. |
| Write without a sync, and delete before the kernel writes back | Rejected. It depends on the kernel's settings, and a power loss would then lose what the gateway needs to fetch its receipts. |
| Store the shares unless a receipt arrives soon | Rejected. Receipts follow the manifest, so one late member would make every gateway write. |
| **Store the header at once, and the shares only if three groups lack the certificate after 0.5 s** | Chosen |

Once three groups have the certificate, they fetch missing shares from each other. A restarted gateway then needs only the header, with which it asks for its receipts.

With 30,000 scanning hosts, a gateway now writes 0.5 MB in an epoch.

## Cost

If a gateway crashes within 0.5 s of sending its header, and a shard has not arrived, it cannot send that shard again. The member is then absent from that epoch, and the groups wait for it until the seal deadline. Before, that window lasted as long as the write.

The first version derived a lost record only from the shares, so a damaged record of a prompt upload was not restored. An existing test found that.

## Shards in transit

That window is now closed. With the header, a gateway also writes the shards that three groups have not acknowledged yet, to a file that it does not sync. The file must only outlive the process, because a machine takes longer to restart than the groups wait. It is deleted with the epoch, normally before the kernel writes it back.

Writing all shares that way would be simpler. But the kernel counts such bytes as written, and only later as cancelled, so every epoch would show 4 MB in the usual tools. On links with a queue, most shards are in transit, and that still happens.

The first version trusted the file. An existing test cut the power, and the gateway resent torn shares, so it now checks every commitment.

On separate machines, 40 members' certificates took 0.6 s from the header, so gateways stored all shares in healthy epochs. That delay is now 0.7 s, and longer in a large consortium.

## No sync for the shares of a slow upload

A longer delay did not help. On separate machines a gateway still wrote 3.2 MB in an epoch with 40 members, and 4.6 MB with 400, where uploads take 3 s.
On one machine, the same 3M records a second wrote 0.9 MB. The difference has the size of the shares, in some epochs with 40 members and in all with 400.

| Option | Verdict |
| --- | --- |
| A still longer delay | Rejected. It would have to follow every deployment's links and load, and widens the time in which a crash loses the shares. |
| Store the shares only when the upload makes no progress | Rejected on paper. A node's backlog looks like a stall to the member that waits behind it. |
| **Write them at the same time as before, without a sync** | Chosen. The first table rejects this for the header, which is still synced. |

A power loss now damages the shares. The gateway then ignores them, and asks for its receipts with the header. It loses the epoch only if a group also lacks a shard, and
still waits for it when the machine has started again.

## What remains

One gateway received 5M records of typical traffic a second, the stated capacity, for 126 epochs. It wrote 1.41 MB in the median epoch, and 1.79 MB on average.

| Part | MB in an epoch |
| --- | ---: |
| Changes of the scan window, and the small files | 1.3 to 1.4 |
| The window's snapshot: 28 MB, once in 100 epochs | 0.2 to 0.3 |
| The flood state: 4.4 MB, once in 30 epochs | 0.15 |
| The member's own reports, about 1 MB in every 8th to 14th epoch (attributed by its period) | 0.08 |

So the busiest member meets the target of 1.5 MB in a typical epoch, but not on average. The window's changes are mostly addresses that were not seen before, which do not compress.
