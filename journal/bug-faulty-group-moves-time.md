# A faulty group could move a gateway whose wall clock was 0.4 to 1 s wrong

- **Found by** the review of the protocol.
- **Symptom:** by the code, records changed their epoch unmarked.
- **Cause:** the time stays within 400 ms of a wall clock that one group confirms.
- **Fix:** that limit stays, because it keeps a faulty group from forcing abstentions. A time outside the median's bounds is now `clock_uncertain`, and any correction over 100 ms is `clock_stepped`.
- **Cost:** the faulty group can make such a member partial until its wall clock is repaired.
- **Test:** `group_that_confirms_a_wrong_wall_clock_moves_no_time_unmarked` in the gateway's `clock.rs`.
