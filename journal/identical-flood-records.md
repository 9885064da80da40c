# Floods and innocents with the same records

In each case below, no rule can be right about both senders. The last column is the error that we chose, and the test that keeps it visible.

| The innocent | The attacker with its records | Choice |
| --- | --- | --- |
| A few new proxies retry a failed server. Each sample is a SYN with options from a new port. | Bots that call `connect` in a loop | List them. Sparing them would exempt every flood that needs no raw socket. A crowd, an earlier connection or four innocent neighbours spare them. |
| New clients send UDP requests from random ports. | A query flood, whose requests are valid | List them from 50,000 a second on. An outbound answer from a high port or a crowd spares them. |
| New streams, bulk transfers or tunnels | Bots with one socket each. Only the payload differs. | List them from 3, 6 or 24 sources and 400 Mbit/s on. Fewer attackers are missed. |
| A tunnel whose packets have one later fragment | A fragmented flood in one flow | Spare both, because a blocked tunnel cuts off a site (`fragmented_flood_of_a_single_flow_looks_like_a_tunnel`). |
| A reflector of which only later fragments are sampled | A flooder of which only those are | Rate-limit both (`flood_without_a_sampled_first_fragment_looks_reflected`). |
| Steady senders whose router silently stops sampling, or whose packets two routers meter | The same senders at a higher rate | List them ([intervals](bugs/stale-sampling-interval.md), [double metering](bugs/double-metering.md)). The other choice exempts every known sender. |
| A client with a few samples | A source of a short pulse at 1 in 4,096 | Spare both. The holdout's `expected_failures.txt` has the cases. |
| A daily rise | A flood that grows as slowly | Learn both (`light_sources_that_double_every_10_minutes_are_learned`). |

## Sampling error of a region

A region with N samples in an epoch varies by the square root of N. From about 100,000 on, that reaches the rise that starts an alert. A flood of that size and the error then leave the same totals. An allowance that grows with N would end the false alerts, but a prober could measure N by it. So the allowance stays fixed, and such a region needs an override. `sampling_error_of_a_very_busy_region_gets_no_alert` is an expected failure.
