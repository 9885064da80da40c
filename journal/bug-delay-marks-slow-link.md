# A long round trip on a slow link makes a member partial (open)

- **Found by:** A rerun of the reproduction of a collector's link delay, after the link had been padded.
- **Symptom:** With 250 ms in each direction, on a link that does not carry the padded rate, many epochs have `slow_link` although the counts would fit.
- **Cause:** A message waits for the previous one's response, the padding builds a queue before the frames shrink, and the gateway gives up 0.4 s
  after the heartbeat that announced the close.
- **Failed attempt:** Reporting a slow link only after one more round trip marked 7 of 40 simulated epochs instead of 14, but 8 closes instead of 1
  then missed the late slot. Several messages in flight, and a slower growth of the frames on a long path, are left to try.
- **Test:** `delay_of_a_slow_link_without_a_backlog_names_no_member` in the collector's `link.rs`, which is expected to fail.
