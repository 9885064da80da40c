# Where an epoch can lack an entry after 30 s

## Problem

Whenever a quorum of groups works, each epoch should have an entry within 30 s. This entry shows for each known exception why it cannot.

## Cases that cannot be fixed

| Case | Why |
| --- | --- |
| One of three groups stops after two have endorsed a result | Any rule that ends the epoch without it lets one lying group cause two entries; see [the proof](bugs/ledger-stall.md#why-some-stall-must-remain). |
| A restored group beside a stopped one | Of the two other groups, one may lie, and the other may have missed an entry that the restored, the stopped and the lying group signed. The running groups then see exactly what they see without that entry, so any outcome that they sign can be a second one. |
| Only two of three groups return from an outage of all | See below. |
| A gateway starts with a clock outside its certificate | [Its only evidence](bugs/gateway-clock-outside-certificates.md) is that of an expired or revoked key. The groups still finalize every epoch. |

Two groups start with a ledger that ends at time T, and with clocks that show T + D. The third is silent. In one run the outage has lasted D. In another they restart at T, with clocks that are D ahead.
Both runs give them the same disks, clocks and messages. To meet the deadline in the first, they must fail all epochs up to T + D at once, which in the second fails D of the future for good.
So a rule can only trade the wait against that loss. The [estimator](time-estimator.md) bounds each by the length of its fault. The same pair of runs shows that two groups with wrong clocks can fail or withhold epochs: among three groups, they look like two right groups beside a wrong one.

A gateway's clock error that matches an asymmetric delay gives the same timestamps as a right clock on a symmetric path. It delays no entry.

## Cases in which only the threshold can move

No rule meets the deadline for every size of these faults. The size at which this release misses it is not shown to be the best, so each keeps its expected failure.

**A long outage.** The ledger has one signed entry for each epoch, in order, and every earlier release verifies it that way. After an outage of `N` epochs, the first new entry therefore follows `N` others, which each group must sign and each gateway must verify.
That work grows without a bound, and the 30 s do not. Release 0.3.0 needed 10.8 s after a day for the same reason.

The window adds a stronger bound. Any entry may record a version that changes the keys from 16 epochs later on. So a group knows which signatures count for epoch `e + 16` only once epoch `e` is decided, which takes at least one round trip.
`N` epochs thus need `N / 16` round trips in sequence: 10.8 s for a day at 20 ms, and over 30 s for three days. The window is what [keeps the history of versions from forking](versions-in-the-ledger.md).
This release needs about three times that minimum. A failure that is signed on condition that no earlier entry records a version would avoid the round trips, but not the work for each entry. It needs a new feature level, and was not built.
A longer window was built. Three simulated groups returned from an outage of a day, with round trips of 20 ms:

| Window in epochs | 16 | 64 | 256 |
| --- | --- | --- | --- |
| Seconds until the first new epoch has its entry | 26.1 | 11.6 | 7.7 |
| Seconds for which a revoked key stays valid | 160 | 640 | 2,560 |

The window is also the least delay of every version, and the length of the outage after one of three groups is replaced. It gains a factor of 3.4 on the rare long outage for a factor of 16 on each revocation, and needs a new feature level. So it was undone.
The expected failure is `first_epoch_after_a_long_outage_meets_the_result_deadline`.

**[Starved nodes](bugs/starved-nodes.md).** A failed entry needs a chain of steps of which each waits for the previous one: an endorsement, a proposal, a prepare, a commit and an approval. Each step is durable on a majority of a group's voters before another group sees it, or a crash could make the group sign twice.
Each step so needs at least three turns on a core: the leader receives, a follower stores, and the leader answers. A thread that shares its core with `n` busy ones can wait `3n` ms. With 1,000, those 15 turns can take 45 s, even if the groups gave up at the close.
Such a group does not work. With 200, they can take 9 s of the 10 s after the endorsement deadline, and some runs miss the limit.
Two changes were built. The cells count the runs of 8 in which both epochs under the load had an entry within 30 s. Every such entry was a failure.

| Busy threads on each core | 100 | 200 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| This release | 8 | 5 | 0 | 0 |
| An overload allowance of up to 6.4 s instead of 1.6 s | 8 | 7 | 0 | Not run |
| An endorsement deadline of 14 s instead of 20 s | 8 | 8 | Not run | Not run |

The larger allowance gave late entries in four runs with 400, where this release gives none, but it delays every failover under a load by as much. One of 25.6 s exceeds the interval of idle probes, and did not run.
The earlier deadline fails the epochs that slow links now publish after 14 to 20 s. Neither closes the case, so both were undone. The expected failures are in `limits.rs`.

## Cases that fail or delay epochs, but meet the deadline

A [stalling group](four-group-evaluation.md), [faults that no probe shows](bugs/slow-listening-port.md), paths that [drop large packets](bugs/large-packets-get-no-tunnel.md) and [overloaded links](bugs/overload-seals-without-members.md) end in a result or a failure by the endorsement deadline.
