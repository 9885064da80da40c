# A long round trip on a slow link made a member partial

- **Found by** a rerun of the reproduction of a collector's link delay, after the link had been padded.
- **Symptom:** with 250 ms in each direction, on a link that does not carry the padded rate, many epochs had `slow_link` although the counts would fit.
- **Cause:** a close waited for the previous message's response, and for a whole round trip after any late frame. The frames grew by the same
  fraction each on any path, so the padding built a queue that grew with the round trip.
- **Fix:** the messages form one stream with cumulative receipts, so none waits for another. While a frame is late, each response admits one more.
  The size grows once in a round trip, by at most what builds a queue of 50 ms. Sizes and times still follow only the link.
- **Failed attempts:** reporting a slow link one round trip later marked 7 of 40 simulated epochs instead of 14, but 8 closes instead of 1
  missed the late slot. The stream and the slower growth alone still marked the sixth epoch, because of the wait after a late frame.
- **Cost:** new frame fields. On a long path, a halved rate takes about 7 round trips to recover.
- **Tests:** `delay_of_a_slow_link_without_a_backlog_names_no_member` and `link_regains_its_rate_after_its_delay_has_risen` in the collector's `link.rs`.
