# A flood without votes lost its alert once its senders had learned their rates

- **Found by:** A search for the cause of a report that a million GRE packets a second beside 20 light tunnels had no alert. That report's records were not kept.
- **Symptom:** In 240 random cases, the alert was missing only if the flood came from the tunnels' own hosts. It then ended after about 130 s. A flood from new hosts loses it after their 10 minutes of probation.
- **Cause:** An established sender learns from a surge, and explains its traffic once it has a quarter of that rate. That takes 80 s, however much it has grown.
- **Fix:** If new heavy senders of GRE, or of UDP on an unknown port, add a whole threshold, the destination stays flooded until its excess has fallen by half of that (`running_floods.rs`). The votes do not change.
- **Rejected:** Slower learning. It only postpones the end, and keeps innocent senders new for longer.
- **Regression:** The first version covered all UDP. An independent model that reviewed it got an alert of 36 minutes for known WireGuard peers that had grown. `alert_of_grown_tunnels_on_a_known_port_ends_within_minutes` shows it.
- **Second regression:** Known tunnels on GRE or an unknown port still kept such an alert. An established sender now counts only if it has grown by over 32 times, which a vote for it needs too.
  After growing 12 to 30 times, 20 tunnels have an alert in 9 to 13 of 100 epochs instead of 98 or 99. With records of 60 s they have it in about 33 up to 16 times, and still in 93 at 30 times.
  `alert_of_grown_tunnels_on_an_unknown_port_ends_within_minutes` shows it. A flood that grows as little from established hosts loses its alert after those minutes, as in 0.4.0.
  By a reading of the code, a prober that forges a named heavy sender learns its usual rate from that limit too, as it does from the votes.
- **Cost:** New tunnels, and those that grow more, leave the flood's records, and keep their alert until the baseline has half of their traffic, or they get an override. `alert_of_tunnels_that_grow_like_a_flood_ends_within_minutes` is an expected failure. A restart forgets the state.
- **Why it is not undone:** Without it, a flood of ten thresholds has no alert, vote or mark for as long as it lasts. With it, a member is told for too long of traffic that really exceeds its threshold, and nobody is listed.
- **Open:** One case had no alert at all. Its flood began 25 s after the first record, in flows whose records had begun in the [warm-up](flood-in-warm-up.md).
- **Test:** `alert_lasts_after_senders_without_votes_have_learned_their_rates`, and from the other side `alert_ends_with_its_flood_while_usual_senders_exceed_the_baseline`.
