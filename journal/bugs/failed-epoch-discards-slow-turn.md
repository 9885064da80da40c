# A failed epoch discarded the votes for slow scanners

- **Found by:** The project's own design review of slow scans.
- **Symptom:** The sources whose turn fell into a failed or withheld epoch were not released for that window, and their blocklist entries lapsed.
  On real processes, a pause of two groups for 70 s lost 29 of 120 slow scanners. With the fix, it lost none.
- **Cause:** A member voted once for each turn, and never learned whether that epoch had a result.
- **Fix:** The gateway tells the detector the outcome of each epoch. A turn without a published result is repeated one window of open epochs later, which is 160 s by default,
  until it has one or its sources have their next turn. A gateway abstains while its ledger is that far behind, so the contributors agree on the repetition without a message.
  Among three groups, only a withheld epoch is repeated. The first version repeated failed ones too, but an independent model that reviewed it for leaks noticed that one of three groups can learn a result and then fail its epoch.
  It could then have compared the same votes with and without one member.
- **Undone for failed epochs:** A further review showed that four groups can also fail an epoch that they have evaluated, for example if two pause before the endorsements. The entry has no reason, so only withheld epochs are repeated now, and the
  pause above loses its 29 scanners for one window again. A gateway's own receipts are no substitute: a faulty group can withhold them and still evaluate, and members that decide differently would lose votes without a mark.
  `slow_votes_of_a_failed_epoch_are_repeated` is expected to fail. [No repetition is safe](../open-scan-bugs.md#a-failed-epoch-discards-a-turn-of-slow-scanners).
- **Cost:** The rule needs `feature_level = 2`. The probes of the waiting turns count towards the memory limit of the slow window, and the epochs after an outage have the votes of several turns.
- **Still open:** The waiting turns are not saved, so a member that restarts does not repeat them. An entry can still lapse until the repetition.
- **Test:** `turn_is_repeated_until_its_epoch_has_a_result_or_the_next_turn_is_due`, `member_that_learns_of_a_failure_too_late_repeats_no_turn_alone` and
  `slow_votes_of_an_unpublished_epoch_are_repeated_from_feature_level_2_on`.
