# Memory grew under faults

**The one leak is fixed. The rest of the growth was mimalloc's, which [jemalloc has replaced](../allocator.md).**

- **Found by** the [soak test](../fault-check.md#seed-331-the-soak), and again by an independent model that checked the core.
- **Symptom:** in 14 minutes of faults with a retention of 1 minute, a node grew from 72 to 161 MiB, and a gateway from 218 to 315.

## The live heap

That load was repeated with a counting and sampling wrapper around the allocator: 451 faults in 214 epochs, on processes that never restarted.

| MiB | Minute 1 | 3 | 6 | 10 | 13 |
| --- | --- | --- | --- | --- | --- |
| Node, least live in 15 s | 2.9 | 4.5 | 3.6 | 3.5 | 4.1 |
| Gateway, least live in 15 s | 10.9 | 12.7 | 14.2 | 16.9 | 17.4 |

The node's peaks were up to 35 MiB, and the gateway's 120 with its [reserve](../gateway-memory.md). The gateway's growth was in the flood baselines, which have a budget,
and in database caches of at most 8 MiB. So the rest of the resident memory is mimalloc's, which assigns chunks of 32 MiB to one class of sizes each.

Wrong guess: that it is only the freed pages, which are kept for four hours. With `MIMALLOC_PURGE_DELAY=250`, the same load on busier cores
had a node at 129 MiB and a gateway at 309 after 15 minutes, of which 246 were huge pages. That leaves partly used pages, which was not confirmed. An earlier gateway [levelled off](../gateway-memory.md#after-the-window-is-full) after 11 minutes without faults.

## Failed attempts

Each variant ran on a part of one cluster's processes, for 7 minutes of network, pause and disk faults. These are the means of the resident MiB, after 1 minute and at the end.

| Layout | Variant | Node | Gateway |
| --- | --- | --- | --- |
| Default | None | 222, 299 | 301, 351 |
| | No huge pages | 210, 262 | 283, 350 |
| | The same, and a purge every 8 s | 215, 232 | 260, 316 |
| | No huge pages, no retained full pages, and reclamation across threads | 227, 297 | 247, 305 |
| Reduced | None | 127, 152 | 269, 335 |
| | `mi_collect` between two closes, after each growth by a fifth | 124, 155 | 285, 323 |
| | The same, without huge pages | 100, 132 | 224, 286 |

No variant is flat, and each has only two or three processes, so none was kept. No other allocator was tried.
`reproductions/operator/resident-memory-grows.py` shows the growth.

## The leak on a hung disk

- **Cause:** each epoch's job waited for the gateway's disk, and owned the shares.
- **Fix:** the delivery owns them, and drops them once the epoch is final or expired. Receipts and entries, a few kilobytes an epoch, still wait for the disk.
- **Cost:** none.
- **Test:** `gateways_with_hung_disks_keep_no_shares_of_final_epochs` in `sodalis-simulation/tests/memory.rs`. The simulated cluster grew by 763 kB an epoch, and now by 270, mostly in its disks and history.
