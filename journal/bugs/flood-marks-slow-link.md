# A flood made a member partial on a sufficient link

- **Found by** an independent model that [checked the marks](../traffic-dependence-review.md) for a dependence on traffic.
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
  second. So the link stays busy.
- **Second failed attempt, undone:** the gateway closed 0.25 s before the late slot without the remaining counts, as `queue_full`. Which of a prober's
  sources were listed then showed the link's capacity minus the ordinary counts, where lateness shows 1.6 bits. It also
  [hid a collector's stop](stopped-collector-with-backlog.md). Noise in the cut-off time would average out, and was not tried.
- **Open:** a flood that exceeds the link makes the member late or absent.
- **Tests,** in the collector: `flood_names_no_member_while_its_link_carries_the_configured_rate`, `close_does_not_truncate_a_backlog_on_a_working_link`,
  `flood_that_exceeds_a_link_makes_the_member_neither_absent_nor_partial`, which is expected to fail,
  and `link_that_slows_at_a_raised_rate_makes_the_member_partial_instead_of_absent`, which fails with the first attempt.
