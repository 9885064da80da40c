# The first exports of a reflection on an unknown port got votes for a direct flood

- **Found by:** A lead from a review, which a test of the detector confirmed.
- **Symptom:** Of 200 reflectors on port 40000 whose flows were exported at different times of a minute, the first 28 got votes for `udp`, which blocks them.
- **Cause:** A port from 32768 on needs 64 sources, and a lower one 16. The first epoch has only a sixth of them.
- **Fix:** Such first records begin together, and end one after the other. While further ones arrive, and their rate would give three quarters of that count within 60 s, their votes wait (`staggered_exports.rs`).
  They are cast in the first epoch in which the count has stopped below that, and discarded if it reaches it (`postponed_votes.rs`).
- **Regression:** The first version did not judge those senders, and relied on their next export. An independent model that reviewed it got 8 of 30 bots published that stopped one after the other.
  `bots_that_stop_one_after_the_other_get_votes_for_a_direct_flood` shows it.
- **Rejected:** A lower count, or a vote for reflection meanwhile. Either would only rate-limit bots that share a source port.
- **Cost:** Bots with one source port behind such a router can get their votes up to a minute later. A restart in that time loses them, within its window gap.
- **Open:** Reflectors that really join later leave the records of a small botnet until then. `reflectors_that_join_later_get_no_vote_for_a_direct_flood` is an expected failure.
- **Test:** `first_exports_of_reflectors_get_no_vote_for_a_direct_flood`, and from the other side `bots_that_share_a_source_port_get_votes_for_a_direct_flood`.
