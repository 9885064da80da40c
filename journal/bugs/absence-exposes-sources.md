# A member's absence exposes sources that it reported (open, no fix possible)

- **Found by** an independent model that reviewed the privacy claims. [Measured](../vote-lifetime.md): 21% of its sources after 200 absences, with 90% precision, on modelled votes.
- **Argument.** Let a steady source have exactly `k` reporters. In an epoch without member M, P2 names M as absent. If M is a reporter, P3 forbids the release. If it is not,
  a right result requires it. So the result shows which holds. The only way out is to publish no epoch from which a member is absent, and with 40 members some member
  nearly always is. Repeating the absent member's last votes moves votes to another epoch.
- **A faulty group can cause the absence,** by flooding that member's link or an honest group's. The honest groups cannot tell that from a member that is down, and must
  go on without one that is down. Anyone who can flood a member's link has the same power, so the defence is upstream filtering.
- **What narrows it:** bands instead of totals, and `vote_lifetime_seconds = 0`.
- **Test:** `absence_shows_what_a_member_reported`.
- **Checked** by an independent model: the argument holds. A margin on the threshold only moves it: a rule that hides M must treat `r - 1` and `r` reporters alike for every `r`.

## Attempts

Each is a policy in `experiments/sketch/absence-policies.patch`, on the modelled votes of the example `vote_lifetime`, with the arguments `6 25 50 200`. Each ran once.

| Policy | Sources named after 200 absences | Why it was not adopted |
| --- | ---: | --- |
| Today | 21% | |
| Each member drops a secret quarter of its votes in each epoch | 27% | The reader averages it out, and 19% of the releases are missing. |
| The groups subtract a secret 0 to 2 from each count | 29% | The same, with 21% missing. |
| Results have no bands | 8% | It only narrows the leak, and removes what a blocklist's `min_members` selects by. |
| The groups count an absent member's last report | 0% | It releases sources on votes of another epoch, against P3, and the groups must keep shares beyond their epoch. |
