# A flood made a member partial on a sufficient link

- **Found by** an independent model that [checked the marks](traffic-dependence-review.md) for a dependence on traffic.
- **Symptom:** in virtual time, five links of 41 to 60 Mbit/s with delays of 50 to 250 ms had `slow_link` during a flood, and not before it. So a sender could
  make the member partial. 0.2.0 has no such cause.
- **Cause:** the raised rate overshoots the link. The frames then halve, and one second carries under 80% of the configured rate.
- **Failed attempt, undone:** while the rate was raised, the link was slow only after 30 s without one second at 80%. The gateway then waited past its
  late slot, so the member was absent instead. That names it too, and loses all of its votes. An independent model that checked the link measured it with
  `reproductions/core/flood-on-link-loses-votes.py`, at 60 Mbit/s, 100 ms each way and 200,000 records a second, in 21 epochs each:

  | | Partial | Absent | Scanners missing, of 210 |
  |---|---|---|---|
  | With the attempt | 0 | 3 | 30 |
  | Without it | 6 | 0 | 6 |

- **Fix:** a late frame halves the size only down to the configured one, and then removes a sixteenth, unless the link was slow in the last
  second. So the link stays busy. If counts are still missing 0.25 s before the late slot, the gateway closes without them. That loss is `queue_full`,
  which names nobody, only if the collector reports no fault, its heartbeat was 0.2 s ahead, and the counts filled 60% of the configured rate during the close.
- **Cost:** a flood that exceeds the link now removes some of that collector's votes with only a vote for `incomplete_reports`, where the member was absent.
  In virtual time that began between 76% and 115% of the link, and at about 60% with 250 ms each way. The same holds for the second or two that a collector needs to notice a
  fault which starts during traffic above its configured rate. An epoch with `queue_full` does not enter the flood baselines.
- **Tests,** in the collector: `flood_names_no_member_while_its_link_carries_the_configured_rate`, `flood_that_exceeds_a_link_makes_the_member_neither_absent_nor_partial`,
  and `link_that_slows_at_a_raised_rate_makes_the_member_partial_instead_of_absent`, which fails with the first attempt.
