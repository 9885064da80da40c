# A delayed downlink shifted a gateway's epochs

- **Found by** an independent model that checked members.
- **Symptom:** with responses 400 ms late, a right wall clock was corrected by 200 ms, and votes were lost unmarked.
- **Cause:** the gateway took each round trip's midpoint, without an error bound.
- **Fix:** it keeps bounds, uses a wall clock that lies within them, and is partial as `clock_uncertain` if they are too wide. It polls another node if one's bounds are wide.
- **Rejected:** one limit of 100 ms, which would make members on other continents partial although their clocks are right. A limit of 250 ms for a wall clock within the bounds was tried, and left the member of the first report always partial.
- **Cost:** a member with a delay of over 500 ms to two groups, or a round trip of over 200 ms and a wrong wall clock, is always partial.
- **Test:** `delayed_responses_move_no_right_wall_clock_and_no_time_unmarked` in the gateway's `clock.rs`.
