# The cache of login connections showed the secret limit on hosts

- **Found by:** An independent model that [checked the last fixes](../traffic-dependence-final-review.md) for leaks.
- **Symptom:** A simulated prober estimated a member's 0 to 450,000 HTTPS clients in one epoch, with an error of 31,000, against 134,000 by guessing.
- **Cause:** The cache had an eighth of the hosts' limit. Its first eviction gave that limit, from which the prober subtracted the room in the table of hosts.
- **Fix:** The cache draws its own secret limit, from the same range as before. The error is now 132,000. Both figures are of 400 trials.
- **Cost:** One more draw with each draw of the hosts' limit.
- **Test:** `limits_show_no_ordinary_count`, with the prober `fill_cache_and_clients`.
