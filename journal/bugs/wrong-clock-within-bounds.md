# A wrong wall clock with a matching path delay misdates records unmarked (open)

- **Found by** the review of the clock's bounds.
- **Symptom:** in a test, a wall clock that is 400 ms behind counts as accurate if the responses take 400 ms.
- **Why no fix exists in the protocol:** every reading is the same as with a right wall clock whose requests take 400 ms. So the only mark that covers it
  names every member with a round trip of over 200 ms, in every epoch. A limit of 250 ms [was tried](downlink-delay-moves-votes.md), and did that.
- **Not tried:** the kernel's own estimate of its clock's error, which many containers and virtual machines do not keep.
- **Test:** `wrong_wall_clock_with_a_matching_path_delay_is_wrong_by_that_delay` in the simulation's `limits.rs`, which is expected to fail.
