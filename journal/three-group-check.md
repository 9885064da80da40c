# Three groups, the soak test and the planted bugs of 0.4.0

A model that did not write the product ran these checks. It wrote the checker's support for a retention, and [one fix](bugs/crowd-in-a-warm-up.md). Every run is listed.

## The problem

The checker had not run with three groups since the uploads were redesigned, and no soak test had ever passed its retention. The checker could not do that, because its final read
expected every result and submission of the run. It now expects those within the retention, and still checks every result that any gateway streams.

## Three groups

All runs have floods and IPv6 sources. Group a has 3 voters and 2 non-voters, b has 3 voters, and c has 5. The 13 nodes, 8 gateways and 8 separate collectors share
four cores, with epochs of 5 s and the default sketch. Faults are counted for each process, so one blackout is 29.

| Commit | Seed | Rounds | Faults | Published, withheld, failed | Healthy members included | Violations |
| --- | ---: | --- | ---: | --- | --- | --- |
| `ec810099` | 4701 | The default ones twice, and all seven of `--fault-library`; a retention of 3 minutes | 273 | 148, 6, 11 | 901 of 901 | 9 epochs lacked [two flooders](bugs/crowd-in-a-warm-up.md) |
| The fix, in a development build | 4703 | `majority`, `gateway`, `members`, `site` and `all-machines`, without separate collectors | 84 | 69, 0, 7 | 261 of 261 | None; gateways lost their disks 10 times |
| `22500c49`, the final build | 4711 | The default ones three times, and all seven of `--fault-library` | 412 | 193, 10, 24 | 1,176 of 1,176 outside outages | 10, in the three epochs below |

Apart from the first case below, the checker excused every withheld or failed epoch. A run with logging and only empty disks of gateways was stopped once it had shown the cause.

The final run failed, and was not repeated. It had no wrong or missing prefix among 588,552 required and 2,001,971 forbidden ones, and lost no acknowledged submission.
Its cores were overloaded: four in five sketches missed their first slot.

| Violation | Cause |
| --- | --- |
| All 8 members were partial, so the epoch was withheld | The clocks of two groups stepped 0.3 s after the close. The gateways were still closing the epoch, saw the step, and marked it. The checker excuses only a step in or before an epoch. |
| One member was partial | Its restarted gateway was healthy 12 ms before a close, and logged that its collector had started during the next epoch. |
| One healthy member was left out, during an outage | Its gateway had no sketch in either slot, while a group restarted on the same cores. A lack of CPU time is likely, but the logs do not prove it. |

The first two are in the known issues, and have no expected failure.

## The soak test

A first run of 86 epochs on `ec810099`, with four groups, seed 4702 and 235 faults, published every epoch. Its last 22 lacked two flooders, after a gateway had lost its disk.
Three nodes and a gateway ran with an allocator that purges at once, to show the memory in use. The least of each minute stayed at 48 to 63 MiB for the nodes.
The gateway's rose from 63 to 74 MiB while its scan window filled.

The final run used `22500c49` and seed 4712, with four groups of three nodes, 8 members, epochs of 6 s and a retention of 2 minutes, on three cores.
A start with too few cycles was stopped before its first fault. The run had 1,016 faults in 353 epochs, and no violation. It published 345 epochs, and withheld 8 in which too many gateways had faults.
All 2,320 healthy submissions were included, and all 1,033,595 required prefixes were released.

These processes were paused, starved, cut off and given full disks, but never ended. Each figure is the median of five minutes.

| Process | Measure | From minute 0 | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a1 | Resident MiB | 188 | 167 | 196 | 179 | 175 | 180 | 197 |
| b1 | | 192 | 210 | 165 | 203 | 182 | 172 | 205 |
| c1 | | 219 | 252 | 214 | 198 | 202 | 225 | 213 |
| d1, purging at once | | 61 | 65 | 65 | 67 | 55 | 65 | 67 |
| m01 | | 231 | 230 | 231 | 233 | 234 | 234 | 254 |
| m02, purging at once | | 72 | 79 | 78 | 80 | 81 | 82 | 83 |
| a1 | Descriptors | 137 | 164 | 145 | 151 | 147 | 138 | 165 |
| m01 | | 64 | 64 | 64 | 64 | 66 | 64 | 69 |
| a1 | KiB of the ledger and the Raft log | 408 | 504 | 504 | 496 | 504 | 504 | 500 |
| m01 | KiB of `events-v1.redb` | 352 | 524 | 688 | 736 | 864 | 928 | 1,004 |

The nodes' memory, descriptors and disks have no trend. The gateways' ledgers and submissions are flat, and their scan window's files rise and fall with each rewrite.
**Two measures of the gateways were not shown to be flat.** Their store grew by about 100 KiB in 5 minutes, and their memory in use by about 1 MiB; m01 also took one step of 20 MiB.
The store holds trends, addresses and withdrawn bans for longer than this run lasted, which may explain both. That was not traced.

## Planted bugs

A build for each patch takes minutes, so one scratch build had all 19 patches, each selected by an environment variable. The checks were those of the two `run.sh` scripts.
No patch was stale.

| Commit | Bugs | Caught | Controls |
| --- | --- | --- | --- |
| `ec810099` | The protocol's 12 | All, by 1 to 12 tests of the model check each | Passed |
| `ec810099` | The checker's 7 | All, but `unsynced-log` by another rule than the script expected | All 7 passed |
| `22500c49` | All 19 | All. Each of the protocol's ran against one test that had caught it before. | All passed |

With `unsynced-log`, the power loss removes every group's whole log, including its founding. Since founding is explicit, such groups wait for their operators instead of failing one epoch.
The checker reported `Order` and `Recovery`, and the script now expects the latter. `empty-disk-vote` still shows that the checker notices a single forgotten manifest.
