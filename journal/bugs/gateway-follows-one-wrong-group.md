# A gateway with the same wrong clock as one group ignored the other two

- **Found by** an independent model that checked the core under faults.
- **Symptom:** with both 3 s wrong, votes moved to the next epoch. With 1 h, the member was absent and served no blocklist.
- **Cause:** one group's confirmation kept the time near the wall clock, also at a start.
- **Fix:** at a start, two groups that agree outvote both. Two that disagree synchronize the clock only after 3 s without the third.
- **Limit:** a running gateway whose clock drifts together with one group's still follows it, as partial. That looks the same as a
  [faulty group that sides with a wrong one](../protocol-review.md#two-honest-clocks-that-differ).
- **Cost:** such a faulty group can move a gateway at its start, until the time returns to the wall clock's.
- **Test:** `two_groups_outvote_a_wall_clock_that_is_as_wrong_as_the_third` in the gateway's `clock.rs`.
