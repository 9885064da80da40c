# A flood that was spoofed within one /24 listed all its addresses

- **Found by** the manual, and reproduced by an independent model that checked the answers.
- **Symptom:** 256 innocent hosts were published.
- **Cause:** a noise floor comes from the neighbouring /24s, which had no traffic.
- **Fix:** if the light records of a /24 fill an aligned range of at least 32 addresses, with the variance of random draws, they vote only for their prefix (`spoofed_hosts.rs`). Hosts that stand out, and reflectors, are still listed.
- **Identical records:** 256 real hosts of one /24 with equal rates and a new port for each packet. They are listed as their /24 only.
- **Cost:** open for a range of 16 or fewer addresses, whose variance says too little. With `include_prefixes`, the spoofed /24 is still blocked.
- **Test:** `syn_flood_spoofed_within_one_prefix_lists_no_address` and `hosts_that_fill_a_prefix_unlike_random_addresses_are_listed` in `sodalis-detect/tests/detection/attribution.rs`.
