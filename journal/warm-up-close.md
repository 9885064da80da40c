# The close in the baselines' warm-up

## Problem

On separate two-core machines, all 16 gateways missed the early slots in their first epoch with traffic, and one
missed the late slot too. The traffic was the checker's: 6M bare ACK records from 100,000 sources to one address.

## Cause

The warm-up has no baseline, so all of that traffic is a surge. The close copied its rows twice, in `select_rows`
and into the survey, and so wrote over 200 MiB for the first time. At those machines' 6 ms a MiB that is more than a
second, and twice the [reserve](gateway-memory.md). The survey decided nothing: without a baseline, ACK, SYN-ACK
and GRE traffic is never a flood. The seeding of baselines and peers was a wrong guess; it follows the close.

## Changes

- The warm-up surveys no surge of those three vectors.
- With baselines on, a survey copies one partition at a time.
- The reserve is a fixed 96 MiB again. That was not timed alone.

The detector alone, with two threads and no huge pages, in three alternating runs of 6M records an epoch from 100,000
sources. The voted prefixes and the floods' rates were equal in every epoch.

| Close | Old CPU ms | New CPU ms | Old first writes, MiB | New first writes, MiB |
| --- | --- | --- | --- | --- |
| ACKs, first epoch | 240, 296, 284 | 5, 7, 9 | 212 to 223 | 4 |
| ACKs, second epoch | 125, 143, 173 | 3, 5, 6 | 21 to 56 | 0 |
| ACKs, third epoch, 2.5% above the baseline | 113, 123, 131 | 93, 112, 110 | 2 to 3 | 0 to 3 |
| UDP to one port, first epoch | 314, 255, 323 | 173, 193, 221 | 208 to 218 | 109 to 119 |
| A SYN flood, first epoch | 383, 361, 322 | 231, 230, 237 | 216 to 223 | 114 to 123 |

A cluster of 8 members on four cores, with the checker's agent at 600,000 records a second for each, over the first two
whole epochs, in three alternating runs:

| Gateways of 8 | Old | New |
| --- | --- | --- |
| Missed every slot of the first epoch | 8, 8, 8 | 0, 0, 0 |
| Missed a slot of the second epoch | 8, 8, 8 | 0, 0, 0 |

## Open

- Any other surge of 6M rows is still surveyed at the close, and its heavy senders' rows are copied once. That is more
  than the reserve.
- The separate machines were not run again.
