# A member's sweep exposes the prefixes with two reporters (open, no fix possible)

- **Found by** the developers, who [measured](../result-leakage.md#a-member-votes-for-prefixes-that-it-never-saw) it.
- **Argument.** A member's votes are its own input, and nobody else may see its traffic. An honest member in an outbreak votes for 1,129,232 /24s, and must be
  counted exactly. A sweeper that votes for that many of its choice sends the input of such a member, so it must be counted too. Each of those prefixes with
  `k - 1` other reporters is then released, and without its vote was not. 14 such epochs cover the 14,680,064 /24s. Likewise `c` members expose the prefixes with
  `k - c` reporters, which for two members and `k = 3` is every reported one.
- **What stays hidden:** which members those reporters are, unless the sweeper also [forges probes](forged-probes-show-reporter.md).
- **What narrows it:** the density check stretches a sweep from one epoch to 9 or more. A higher `min_reporters` moves the exposed band up, at a third of the
  sources for `k = 4`. A limit on votes over time, or on votes that nobody shares, would drop an honest member's votes too, which could be marked secretly as for a full sketch. But it only slows a sweep, and one vote tests a chosen prefix.
- **Tests:** `sweep_of_one_member_exposes_a_source_with_two_reporters`, `sweeps_of_two_members_expose_a_source_with_one_reporter`.
- **Checked** by an independent model: the leak is unavoidable, but its speed is not. It corrected the number of epochs, and the reason against a limit over time.
