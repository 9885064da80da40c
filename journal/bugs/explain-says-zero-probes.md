# `explain` said that a reported host had sent 0 probes

- **Found by** an independent model that used the product as a member's network engineer.
- **Symptom:** a scanner of used space that the member had just reported "sent 0 probes in the scan window".
- **Cause:** the count covers only unused space, and the sentence did not say so.
- **Fix:** the output names unused space, and what the count leaves out. The member's votes follow it as before.
- **Cost:** none.
- **Test:** `explanation_limits_its_probe_count_to_unused_space` in `crates/sodalis/tests/gateway/blocklist.rs`.
