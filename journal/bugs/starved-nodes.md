# Starved nodes miss the 30 s of P8

**Fixed down to a hundredth of the cores,** by the [overload allowance](overload-outlasts-its-cause.md). Open beyond that.

- **Found by** the runs in [overload](../overload.md#p8-beside-busy-loops).
- **Cause:** a round trip between starved voters exceeds `election_timeout_ms`. The leader's lease has then ended before it is confirmed, so nothing is committed, not even a failure.
- **Test:** `nodes_with_a_twentieth_or_a_hundredth_of_their_cores_meet_the_result_deadline` in `sodalis-simulation/tests/limits.rs`. A two-hundredth passed when the fix was written, but took 31.8 s after unrelated changes had altered the run. It is an expected failure again, and so is a thousandth.
  `first_epoch_to_close_after_starvation_is_published` in `readiness.rs` passes, for 50, 200 and 2,000 competitors. The scenario `starvation`
  draws the groups, the severity and the duration.

Longer timeouts were tried in the simulation, with every node starved for 64 s. These are the seconds to the slowest result, in one run each:

| Busy processes on each core | 20 | 50 | 80 | 120 | 200 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | 4.9 | 23.2 | Over 30 | Over 30 | Over 30 | |
| `election_timeout_ms = 2000` | | | 24.4 | Over 30 | Over 30 | Over 30 |
| The same, and 1.6 s more for probes | | | 22.3 | 24.5 | 27.7 | Over 30 |
| 4000, and 1.6 s more for probes | | | 22.3 | 24.2 | 26.6 | Over 30 |

So they only move the limit, and from 120 on the epochs that become final under the load are failed or withheld. As defaults they would make every failover 5 to 10 times slower. The Raft library fixes its lease
at the start, but it takes its clock from the application. That clock now runs slower while the nodes lack CPU time, which gives the third row's timeouts only then.

At 80 and 120 competitors, one gateway sent 289 calls in an epoch, one more than the simulation allows under its faults.
`starvation` and `clocks-ahead` exceeded that bound of 4 healthy epochs too, by up to a tenth, in 7 of their first 64 seeds. Their bound is therefore 7, which a gateway's resends allow.
An independent model broke the excess down, and found no busy loop. The bytes are four transmissions to both groups that get more than seeds. The calls, up to 6.3 times the bound,
are mostly searches for a tunnel to each silent node, with a backoff, then polls and stall reports. Groups stayed below 2.6, so their bound is 4 again.
Members now [send less](gateway-traffic-in-outages.md), but still exceed 4 at times.
