# One slow member failed epochs while most uploads were slow

**Fixed.** It was a regression of the [longer seal](overload-seals-without-members.md), which no release has.

- **Found by** an independent model that read the changed tests, and by the grid of [the seal's invariants](../seal-invariants.md).
- **Symptom:** while most uploads took 7.5 s on the nodes' links, one slow member of 12 made every epoch of four groups time out. Three slower members beside a slow majority failed the following epoch.
- **Causes:**
  - The last members got as long again as most had needed, whoever was at fault, and more than two of them aborted the next epoch.
  - The wait moved the evaluation behind the next epoch's uploads. The primaries took that for a stalling group, and started every triple. The spare then fetched all shares over the full links, which delayed the next evaluation too.
  - A gateway repeated a call with shards after 8 s, and so discarded what a slow link had carried.
- **Fix:** the long wait and the abort need evidence of the groups' own fault. Otherwise the last members must keep the majority's rate. The time in which uploads fill the nodes' links does not count towards a delay report. A call with shards may take 20 s.
- **Result,** as contributors and seconds of four simulated epochs, with the slow members from the second on:

| Load, and slow members | With only the bound after 10 s | Now |
| --- | --- | --- |
| Nodes with 36 Mbit/s, one member with 6 | 12 in 8.6, then three timeouts | 12 in 8.6, then 11 in 18.3, 18.0 and 15.3 |
| Nodes with 50 Mbit/s, one member with 6 | 12 in 5.6, then 11 in 15.7, 8.4 and 7.1 | 12 in 5.6, then 11 in 8.5, 7.5 and 6.9 |

- **Cost:** a probe's response has a new field. A node of 0.4.0 reports no copy backlog, so its group may seal before that node's copies end, as 0.4.0 does. On nodes whose links limit the uploads, a stalling group is found later by the length of the next epoch's uploads.
  A member whose link is too slow sends for up to 20 s in one call, where it sent as long in several.
- **Tests:** `slow_members_fail_no_epoch_whose_other_uploads_take_most_of_an_epoch`, `slow_minority_beside_a_slow_majority_fails_no_epoch`, `one_member_leaves_the_evaluation_half_of_the_time_that_the_others_have_left` and `pauses_of_a_minority_do_not_add_up`.
