# Each nftables update refilled the rate limit

- **Found by** an independent model that tested the outputs.
- **Symptom:** about 40% more reflected traffic passed than `reflector_bytes_per_second`.
- **Cause:** the limit was part of its rule, and every script replaces the rules.
- **Fix:** limits are named objects, like the counters. The name has the rate, because adding an existing limit does not change it.
- **Cost:** the limits of an earlier rate stay in the table, unused. An existing test relied on a full bucket after a restart, and now waits for the first packet that passes.
- **Test:** `loading_a_script_does_not_refill_the_rate_limit`.
