# Proxies that retried a failed server were listed at 1 in 4,096

- **Found by:** The extended surge suite, in `cdn_origin_outage`.
- **Symptom:** The /24 of 40 proxies got a vote, and was released in one case.
- **Cause:** About half of the proxies were known to carry data, so the others needed 40 samples without any other packet. At this interval, chance gave one or two of them that.
- **Fix:** If four hosts of a /24 or /48 surge with the same control packets and are innocent, its other hosts are spared too, unless their packets are crafted.
- **Rejected:** Letting a host inherit the history of its /24. Most /24s of bots also have ordinary clients.
- **Test:** `sparsely_sampled_proxies_that_retry_get_no_vote`.
