# A gateway's memory

All figures are from a shared virtual machine, on which the first write to a MiB took 3.4 to 4.2 ms.

## New pages at the close

With 128 MiB written at the start, [9 of 802 submissions](fault-check.md#separate-machines) were left out. The
window and the results use up those pages. Under the checker's traffic, the first flooded closes then touched
75 MiB in the flood rule's `select_rows` and `visit_blocks`, and under 3 MiB for the sketch.

| Option | Outcome |
| --- | --- |
| Write 768 MiB at the start | It worked there, but every gateway then has 1 GB, and a longer run uses up any fixed amount |
| Buffers for the sketch that are kept | Wrong guess: the sketch is not what touches new pages |
| Allocate, write and free a reserve twice in each epoch, in blocks of 32 MiB | The allocator returned pages to the kernel, and closes still touched up to 78 MiB |
| The same in blocks of 1 MiB | Chosen. A renewal without new pages took 2 to 13 ms. |

| Five epochs from a start, alternating | 128 MiB at the start | Reserve |
| --- | --- | --- |
| MiB of growth within 1 s after a close, summed | 74, 120 | 6, 10 |
| Resident MiB at the end | 270, 320 | 385, 339 |

The cost is up to the reserve's 124 MiB of resident memory. A close that needs more, such as an outbreak's first,
still touches new pages.

## Rejected: a reserve that follows the rows

Only a flood's close needs the 96 MiB, for copies of its rows. That part of the reserve was for a time the size of the open
epoch's rows, from 24 to 96 MiB. In one run each of `sodalis benchmark --members 5 --epochs 4 --records-per-second 500000`,
a gateway's peak fell from 332 to 230 MB. That run had no lower bound, and its first epoch's last shard took 50 ms
instead of 26. A flood that starts after the renewal, 2.5 s before the close, found fewer written pages.
The fixed size returned after [a healthy gateway was left out](warm-up-close.md): robustness ranks above memory.

An outbreak's peak is still 1.0 GB. Its decoded results take about 100 MB each.

## What typical traffic uses

The first writes of nine epochs at 3M records a second, by call stack, without a reserve or huge pages:

| Part | MiB of 172 |
| --- | ---: |
| Attempts on used space, which 0.1.0 did not have | 51 |
| The open epoch's other tables | 40 |
| Sketch, shares and filler | 27 |
| Copies for the saved window | 20 |
| Votes and baselines | 13 |
| Listener | 7 |

A page counts for its first user only.

## After the window is full

`sodalis benchmark --members 5 --retention 2m`, with typical traffic of 100,000 records a second and 10 s epochs,
on four cores that other work shared. These are m01 and m03:

| Run | Measure | Minute 1 | 5 | 11 | 20 | 27 | 35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With the reserve | Resident MiB | 346, 316 | 443, 413 | 475, 510 | 477, 510 | 478, 510 | |
| | Disk MiB | 7, 6 | 18, 17 | 25, 24 | 25, 24 | 26, 24 | |
| Before it | Resident MiB | 238, 206 | 395, 311 | 439, 425 | 444, 426 | 473, 429 | 474, 429 |

Descriptors stayed at 52 or 53, and all 165 epochs of the run with the reserve were right and had every member.
The scan window's file is 18 of the 25 MiB. In the earlier run, tests overloaded the cores from minute 13 to 28:
57 of 215 epochs were not published, and m01 kept the memory of that backlog. The address history and the member's
own reports grow for longer, up to their own limits and the retention, which these runs did not test.

## A million bots in an enforced 2 GiB

The [benchmark](../docs/reference/botnet-benchmark.md) ran for 12 minutes, with the gateway, its `nft` and its BIRD in one cgroup. Builds shared the CPUs of the other processes, so only the memory counts.

| Run | Resident MiB, median | Peak MiB | Killed |
| --- | ---: | ---: | --- |
| `ec810099` | 1,354 | 1,734 | No |
| With CrowdSec's firewall bouncer polling | 1,419 | 1,845 | No |

The kernel's sets and BIRD add 135 MiB, so the second run had 70 MiB left. We had suspected the trends and the allocator's longer decay, but the first run's peak is only 27 MiB above the earlier 1,707.
The peak follows a result, when several consumers copy parts of the list at once. An element of the nftables output now takes 25 bytes instead of 40, and the impact meter keeps no copy of the
prefixes. By calculation, that is 100 MiB of the peak. With those changes and the bouncer, `22500c49` had a peak of 1,725 MiB after the same 12 minutes, and of 1,877 MiB after 35.

A profile of the first run showed two other costs:

- `OwnReports::compute_value` had 14% of the gateway's CPU time, for a binary search for each of 1.6M entries. It now joins the two sorted sequences in one pass.
- The kernel's zeroing of new pages had 15%, and up to half of the second between the result and `nft`. Blocks of over 32 MiB return to the kernel at once, so each list gets new pages.
  Keeping them would take memory that 2 GiB do not have, and was not tried.
