# A faulty group could move a gateway whose wall clock was 0.4 to 1 s wrong

- **Found by** the review of the protocol.
- **Symptom:** by the code, records changed their epoch unmarked.
- **Cause:** the time stays within 400 ms of a wall clock that one group confirms.
- **Fix:** that limit keeps a faulty group from forcing abstentions, and now applies only to a time within 500 ms of the wall clock, so it moves a right time by at most 100 ms. A time outside the median's bounds is `clock_uncertain`, and any correction over 100 ms is `clock_stepped`.
- **Cost:** none.
- **Test:** `group_that_confirms_a_wrong_wall_clock_moves_no_time_unmarked` in the gateway's `clock.rs`.
