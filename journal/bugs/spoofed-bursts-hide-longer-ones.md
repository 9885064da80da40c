# Spoofed bursts hid the bots of their /16 that sent longer ones

- **Found by:** An independent model that reviewed the [rule for spoofed bursts](equal-bursts-hide-real-bots.md), which caused it.
- **Symptom:** Beside 1,000 forged bursts a second, none of 500 bots with three times as long bursts was published for a minute.
- **Cause:** A host's samples were divided by the longest burst of its /16, which was a bot's. Even the longest forged one would have needed over six bursts of each bot.
- **Fix:** The forged bursts above any length are Poisson distributed too. At 12 lengths from the median on, the mean is estimated from the hosts with no and with one such burst, which bots that return do not change. A host counts if
  it exceeds the floor at one length (`long_bursts.rs`). The highest mean of its /24, /20 and /16 applies, so a second spoofer in a part of the range is not listed.
- **Failed attempt:** Lengths that each halve the bursts. The bots' own bursts fill the upper quantiles, so no length fell between the two kinds, and 207 of 500 bots had a vote after two bursts.
- **Cost:** Where 16 hosts of a /16 pass, a forged host gets a member's vote with a probability of up to 1 in 100,000 for each length, instead of 3 in 10 million. The test is off after the memory limit has dropped rows of that /16.
- **Open:** A bot with one burst of the forged length in each epoch has six in a window, where 10,000 forged ones in an epoch give a floor of ten. A lower floor lists forged hosts.
  `bots_with_equal_bursts_are_listed_beside_spoofed_bursts_from_their_range` is an expected failure.
- **Test:** `bots_with_larger_bursts_are_listed_beside_spoofed_bursts_from_their_range`, `few_or_many_bots_with_longer_bursts_are_listed_and_no_forged_address_is`, and from the other side
  `second_spoofer_with_longer_bursts_in_a_part_of_the_range_lists_no_host`.
