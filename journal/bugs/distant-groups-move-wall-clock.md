# Two groups' wrong clocks moved a right wall clock by 400 ms

- **Found by** the checker's round `clocks-ahead`, with seed 404.
- **Symptom:** after 3 of 10 faults, the first published epoch had 12 to 33 sources that only two members had seen in it. The third was partial.
- **Cause:** a gateway followed the median for 400 ms from a wall clock that one group confirmed, even if the median was an hour away. So the last 400 ms of
  each epoch counted in the next.
- **Fix:** it keeps the confirmed wall clock's time if the median is over 1 s away. The member is still partial, as `clock_uncertain`.
- **Cost:** none.
- **The checker was wrong too:** it allowed that mark only around the steps, although a gateway cannot tell during the whole fault whether two groups or its own clock
  and the third are wrong. It now allows it for the fault's duration.
- **Test:** `two_distant_groups_make_a_confirmed_wall_clock_uncertain_but_do_not_move_it`.
