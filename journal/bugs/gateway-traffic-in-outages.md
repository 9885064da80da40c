# A gateway sends over 4 times its usual traffic to groups that cannot work

**Fixed for the bytes of an upload by [one budget](#one-budget). Polls and tunnel searches have [budgets too](#budgets-for-calls).**

- **Found by** the scenarios `starvation` and `clocks-ahead`, whose bound for members [was then raised](../changed-fault-tests.md) from 4 to 7.
- **Causes:** each silent or stalling node had its own searches for a tunnel, mostly through nodes in the same state. Polls kept their period of 200 ms in every late epoch.
  A group that refused every call got each shard three times.
- **Fix:** repeated searches that find nothing share a budget for each group, of 3 at once and 0.4 a second. A node is no forwarder as soon as it is silent, and none for a lossy path
  once it has stalled. After the seal deadline, a poll grows to 0.8 s. Once two polls in a row are refused, refused shards wait for one that succeeds.

  | Seeds 0 to 127, in multiples of a healthy epoch's bound | Before | After |
  | --- | --- | --- |
  | `starvation`: seeds over 4 | 7 | 1 |
  | Most calls, and most bytes | 5.3, 3.8 | 4.1, 3.5 |
  | Published, failed and withheld epochs | 580, 145, 59 | 584, 154, 57 |
  | `clocks-ahead`: seeds over 4 | 2 | 1 |
  | Most calls, and most bytes | 2.2, 4.3 | 2.3, 4.3 |
  | Published and withheld epochs | 458, 259 | 471, 252 |

  The same seed draws other faults after a change, so the two columns' epochs are separate samples.
- **Cost:** beside several dead nodes of its group, a path whose first search has failed waits longer for the next. A late epoch's lost shard is demanded up to 0.6 s later.
- **What remained:** groups whose clocks are corrected seconds after a close refuse each shard repeatedly, and then need it (3 of 200 seeds, up to 4.4).
  A group that keeps demanding a shard gets it six times in 10 s, and to refuse would fail the epoch of one that has lost it.
  The remaining calls are refused polls of up to three epochs, and a stall report to each node. So both scenarios keep the bound of 7.
- **Tests:** `searches_for_the_dead_nodes_of_a_group_share_one_budget` and `unavailable_group_gets_no_shard_again_until_a_poll_succeeds`. The longer poll has none of its own. These failed until the budget existed:
  `group_whose_roster_keeps_changing_gets_four_transmissions_in_an_epoch` and `gateway_sends_at_most_four_times_its_traffic_if_clocks_are_corrected_after_a_close`.
  `gateway_sends_at_most_four_times_its_traffic_while_two_groups_clocks_are_ahead` passes, because a gateway
  [uploads for no epoch that a step skips](suspension-moves-votes.md).

## One budget

A burst, a rate limiter and a count of resets each allowed their own retries. A gateway now sends each shard to a group at most four times in an upload, whatever the cause.

That limit had existed before, and [had failed an epoch](../seed-failures.md#resending-a-shard), because refusals and new rosters used it up before the group really needed the shard.
Two changes keep the budget for that case. A shard of an accepted submission goes to a new evaluator only on demand, because that evaluator is normally the standby.
A shard that is refused twice, or while the polls fail, waits for a poll that succeeds. The test of that failure, in which two groups lose a shard five times, passes with the limit.

A budget that all open epochs share was rejected on paper: the retries of a hopeless epoch, or of filler, would leave none for the next submission.

## Budgets for calls

With four groups, three of 6,400 `mixed` seeds exceeded the bound on a gateway's calls. Two had up to 197 calls to forwarders in 10 s, because the first search for each node was exempt from the budget. The third had 151 polls from a gateway that restarted twice.

All searches of a process now share 4 calls a second, with a burst of twice the known nodes and at least 40. A search that finds a tunnel is refunded. All overdue uploads to one group share 2 polls a second, and a group that only waits for the others is polled half as often.

The three seeds went from 422%, 408% and 405% to 245%, 155% and 223%, but a seed draws other faults after a change. The worst of 80 new seeds had 298%. Status and ledger polls have their own backoff and no shared budget, and a restart renews every budget, so the bound of 4 is tested and not proved.
