# Where an epoch can lack an entry after 30 s

## Problem

Whenever a quorum of groups works, each epoch should have an entry within 30 s. This entry sorts the known exceptions into those that no protocol avoids, and those that are merely open.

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

## Cases that are open

| Case | What a fix needs | Expected failure |
| --- | --- | --- |
| The first results after an outage of a day | A failure that is signed beyond the window, on condition that no earlier entry records a version. That is a new statement, and needs the model check. | `first_epoch_after_a_long_outage_meets_the_result_deadline` |
| [Nodes with a two-hundredth of their cores](bugs/starved-nodes.md) | Fewer round trips for a failure. Longer timeouts only move the limit, because the 10 s after the endorsement deadline must hold every round trip. | Two tests in `limits.rs` |

## Cases that fail or delay epochs, but meet the deadline

A [stalling group](four-group-evaluation.md), [faults that no probe shows](bugs/slow-listening-port.md), paths that [drop large packets](bugs/large-packets-get-no-tunnel.md) and [overloaded links](bugs/overload-seals-without-members.md) end in a result or a failure by the endorsement deadline.
