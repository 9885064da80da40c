# The mark on a delayed link showed a backlog

- **Found by** an independent model that [checked the marks](../traffic-dependence-review.md) for a dependence on traffic.
- **Symptom:** on a delayed link that carried its rate, a burst gave `slow_link`, and a quiet epoch did not.
- **Cause:** the close's timeout judged the link by the counts that had arrived, without padding, and by the age of a heartbeat. Delay lowers both.
- **Fix:** each frame states its padded size, and the epoch in which it left. A link is at fault if no frame from after the close has arrived in 0.8 s, or
  the padded frames fill under 60% of its rate. Otherwise the close waits for the counts.

  These are the epochs that were partial within 1.1 s, in virtual time, on links of 41 and 60 Mbit/s with the default rate of 40. Ordinary traffic was none, 30 Mbit/s,
  or 15,000 probes at the close. Floods were 60 or 200 Mbit/s, or 100,000 or 1M probes at the close.

  | Delay each way | Ordinary, before | After | Floods, before | After |
  |---|---|---|---|---|
  | 20 to 450 ms | 0 of 144 | 0 | 30 of 192 | 0 |
  | 550 to 750 ms | 0 of 108 | 0 | 118 of 144 | 27 |
  | 850 ms | 24 of 36 | 36 | 48 of 48 | 48 |

- **Cost:** 12 bytes in a frame. A link with 0.8 to 0.9 s of delay is marked in quiet epochs too. Most of the floods that had the mark now make the member late or absent.
- **Open:** frames at a raised rate exceed a narrow link for a round trip, and the gateway cannot tell their queue from delay. To wait whenever
  the rate is raised would let a delay [keep the member out](delayed-collector-keeps-member-out.md) for minutes after each flood.
- **Tests:** `partial_mark_on_a_delayed_link_does_not_depend_on_the_backlog` in the collector's `close_timeout.rs`. Beside it,
  `raised_rate_on_a_narrow_delayed_link_makes_no_member_partial` is expected to fail.
