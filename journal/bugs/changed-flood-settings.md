# Two changes of the flood settings gave wrong votes

- **Found by:** A test that changes each detection setting, and compares the votes with those of a member that always had it.
- **Symptom:** After a version lowered `flood_min_sampled_packets` tenfold, a flood listed its destination's ordinary senders. After one turned
  baselines on, floods were missing unmarked.
- **Cause:** Senders are learned from a fifth of the thresholds in force. New baselines start with a warm-up.
- **Fix:** Senders are learned by the lowest thresholds of the governing and the pending versions, and those that this adds count as initial. Turning baselines on is a window gap.
- **Limit:** In a flood that began before the member had the version, nothing tells its light attackers from its light ordinary senders.
- **Not wrong:** Votes of the old rules repeat for `vote_lifetime_seconds`, and what was a flood under them stays out of the baseline.
- **Test:** `setting_changes` in `sodalis-detect`, and `settings::lowered_sender_threshold_lists_no_ordinary_sender_in_a_flood` in `sodalis-collector`.
  `setting_changes` in `sodalis-simulation` changes the other settings, and found nothing. Neither compiles without a value for a new setting.
